package io.leeway.server;

class SharedApiTest extends ApiTest implements ClusterMode.Shared {}
