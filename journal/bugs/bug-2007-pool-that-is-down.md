# Bug 2007: a pool that was down left the other pools as the whole

Found by an independent check of a record against the promises.

**How it showed.** A page had `php_fpm_up{socket_path="a"} 0` and no series of that pool. A sum was bounded without them.

**Cause.** A labelled flag with two words before `_up` was taken for the state of a link.

**Fix.** `php_fpm_up` is a flag of collecting. While any other such `NAME_up` is 0, each `NAME_*` that lacks that part's series is unknown. Only `node_network_up` is exempt. Taking every such flag for a failure would have blinded a load balancer with one backend down.

**Test.** `ExporterHealthTest.aPartThatIsDownDoesNotLeaveTheOthersAsTheWhole`.

**Cost.** The windows of those metrics fill again after the part is back.
