package io.leeway.server;

import io.leeway.coordinator.share.AnsweredQueries;
import java.io.IOException;
import java.nio.file.Path;

/** Lets a subclass run a class's tests again, with coordinators that share the queries. */
interface ClusterMode {
  /** Returns how many coordinators run besides the test's own. */
  default int peers() {
    return 0;
  }

  default Cluster newCluster(Path dir) throws IOException {
    Cluster cluster = new Cluster(dir);
    for (int number = 0; number < peers(); number++) {
      cluster.coordinator("peer" + number);
    }
    return cluster;
  }

  /** The test's first coordinator makes the cluster a large one. */
  interface Shared extends ClusterMode {
    @Override
    default int peers() {
      return AnsweredQueries.LARGEST_SMALL_CLUSTER;
    }
  }
}
