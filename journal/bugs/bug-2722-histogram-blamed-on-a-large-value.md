# Bug 2722: an ordinary histogram's open quantile had the reason `value_too_large`

Found once by an independent test that recorded every answer under faults.

**How it showed.** A `histogram_quantile` was answered with a true interval from -Infinity to 0.1, and told the operator to look for an infinite value. Two servers with different buckets show the same reason at every beat.

**Cause.** An open interval over sharp values was always put down to a value that is too large. But a histogram's quantile is also open where buckets were merged or left out.

**Fix.** An answer with a histogram's quantile has that reason only if a value outside its histograms is open. Otherwise it is `too_wide`.

**Failed attempt.** At first any open value kept the reason. An independent test on real processes still saw it with two servers in one zone, whose relay leaves their unlike buckets open.

**Test.** `HistogramEdgesTest.aQuantileThatUnlikeBucketsLeaveOpenIsTooWideAndNotTooLarge`, and `soIsOneWhoseUnlikeBucketsAreInOneZone`. The run that first showed it was not repeated.

**Cost.** Arithmetic on such a quantile that overflows is called `too_wide` too, and so is a bucket with an infinite count.
