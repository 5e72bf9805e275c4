package io.leeway.server;

class SharedQuestionsTest extends QuestionsTest implements ClusterMode.Shared {}
