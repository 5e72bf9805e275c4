package io.leeway.catalog.zookeeper;

import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;

/** A client that knows which ACL to give new nodes, since ZooKeeper's nodes inherit none. */
@SuppressWarnings("try") // ZooKeeper's own close() may be interrupted.
final class InheritingClient extends ZooKeeper {
  private volatile List<ACL> acl = OPEN_ACL_UNSAFE;

  InheritingClient(String connectString, int timeoutMs, Watcher watcher, ZKClientConfig config)
      throws IOException {
    super(connectString, timeoutMs, watcher, config);
  }

  void inherit(List<ACL> ofParent) {
    acl = ofParent;
  }

  static List<ACL> aclOf(ZooKeeper client) {
    return client instanceof InheritingClient inheriting ? inheriting.acl : OPEN_ACL_UNSAFE;
  }
}
