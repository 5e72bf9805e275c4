package io.leeway.server;

class SharedSlowClientTest extends SlowClientTest implements ClusterMode.Shared {}
