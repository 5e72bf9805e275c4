package io.leeway.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.transport.TransportFrame;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two builds, of which the newer has one more field in a frame, and one more kind of frame. */
@Timeout(30)
class RollingUpgradeTest {
  private static final int OLD = Versions.SUPPORTED.newest();
  private static final int NEW = OLD + 1;

  private record OldNote(String text) implements Frame {
    @Override
    public void write(WireWriter out) {
      out.text(text);
    }
  }

  private record Note(String text, int priority) implements Frame {
    @Override
    public void write(WireWriter out) {
      out.text(text);
      if (out.version() >= NEW) {
        out.unsigned(priority);
      }
    }

    static Note read(WireReader in) {
      return new Note(in.text(), in.version() >= NEW ? in.index() : 0);
    }
  }

  private record Hint() implements Frame {
    @Override
    public void write(WireWriter out) {}

    @Override
    public int minVersion() {
      return NEW;
    }
  }

  private final EventLoops loops = new EventLoops("test", 1, bug -> {});

  @AfterEach
  void stop() {
    loops.close();
    assertThat(loops.malformedInput().count()).isZero();
  }

  @Test
  void twoNewBuildsUseTheNewVersion() throws Exception {
    Build dialling = newBuild();
    Build accepting = newBuild();
    dialling.dial(accepting);

    dialling.send(new Note("hello", 1));
    accepting.expect(new Note("hello", 0));
    accepting.send(new Hint(), new Note("down", 2));
    dialling.expect(new Hint(), new Note("down", 2));
    dialling.send(new Hint(), new Note("up", 3));
    accepting.expect(new Hint(), new Note("up", 3));
  }

  @Test
  void aNewBuildDialsAnOldOne() throws Exception {
    Build dialling = newBuild();
    Build accepting = oldBuild();
    dialling.dial(accepting);

    dialling.send(new Note("hello", 1));
    accepting.expect(new OldNote("hello"));
    accepting.send(new OldNote("down"));
    dialling.expect(new Note("down", 0));
    dialling.send(new Hint(), new Note("up", 3));
    accepting.expect(new OldNote("up"));
  }

  @Test
  void anOldBuildDialsANewOne() throws Exception {
    Build dialling = oldBuild();
    Build accepting = newBuild();
    dialling.dial(accepting);

    dialling.send(new OldNote("hello"));
    accepting.expect(new Note("hello", 0));
    accepting.send(new Hint(), new Note("down", 2));
    dialling.expect(new OldNote("down"));
  }

  private Build oldBuild() throws IOException {
    return new Build(codecUpTo(OLD).with(100, OldNote.class, in -> new OldNote(in.text())));
  }

  private Build newBuild() throws IOException {
    return new Build(
        codecUpTo(NEW).with(100, Note.class, Note::read).with(101, Hint.class, in -> new Hint()));
  }

  private static MessageCodec<Frame> codecUpTo(int newest) {
    return TransportFrame.addTo(new MessageCodec<>(new Versions(OLD, newest)));
  }

  private final class Build implements Link.Listener {
    private final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
    private final MachineRunner runner = loops.newRunner();
    private final TcpLinks links;
    private final int port;
    private volatile Link link;

    @SuppressWarnings("NullAway.Init")
    Build(MessageCodec<Frame> codec) throws IOException {
      links = new TcpLinks(codec, loops, runner, new Counts(), null);
      port = links.listen(new InetSocketAddress("127.0.0.1", 0));
      runner.execute(() -> links.start(this));
    }

    void dial(Build other) {
      link = runner.call(() -> links.dial("127.0.0.1:" + other.port));
    }

    void send(Frame... frames) {
      runner.execute(() -> List.of(frames).forEach(link::send));
    }

    void expect(Frame... frames) throws InterruptedException {
      for (Frame frame : frames) {
        assertThat(received.take()).isEqualTo(frame);
      }
    }

    @Override
    public void onFrame(Link from, Frame frame) {
      link = from;
      received.add(frame);
    }

    @Override
    public void onClosed(Link closed) {}
  }
}
