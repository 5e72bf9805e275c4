package io.leeway.server;

class SharedReadOrderTest extends ReadOrderTest implements ClusterMode.Shared {}
