package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskWorkTest {
  /** Bug 5301. */
  @Test
  void aSaveThatHangsHoldsUpNobodyAndNoOthersPileUpBehindIt() throws InterruptedException {
    Semaphore disk = new Semaphore(0);
    AtomicInteger later = new AtomicInteger();
    Semaphore saved = new Semaphore(0);
    try (DiskWork saves = new DiskWork("saver")) {
      saves.runBriefly(disk::acquireUninterruptibly);
      for (int look = 0; look < 100; look++) {
        saves.runBriefly(later::incrementAndGet);
      }

      disk.release();
      while (!saved.tryAcquire()) {
        saves.runBriefly(saved::release);
      }
      assertThat(later).hasValue(0);
    }
  }
}
