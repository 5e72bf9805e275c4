// A program with OpenTelemetry's SDK for Node as it comes. It counts what Shop.java does.
const { NodeSDK, api } = require('@opentelemetry/sdk-node');

new NodeSDK().start();
const meter = api.metrics.getMeter('shop');
meter.createObservableGauge('queue.depth').addCallback((depth) => depth.observe(1000));
meter.createObservableCounter('sent', { unit: 'By' }).addCallback((sent) => sent.observe(performance.now()));
const took = meter.createHistogram('took', { unit: 'ms' });
setInterval(() => took.record(30), 20);
