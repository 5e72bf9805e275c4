package io.leeway.server;

class SharedMissingMembersTest extends MissingMembersTest implements ClusterMode.Shared {}
