package io.leeway.server;

class SharedPastRangesTest extends PastRangesTest implements ClusterMode.Shared {}
