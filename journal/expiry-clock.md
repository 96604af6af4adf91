# The clock by which ids expire

**Problem.** The watermark followed a replicated clock that started at the nodes' median and never moved back. With a retention of 1,000 s and all clocks 400 s ahead at the
first commit, an id aged 700 s got EXPIRED after the clocks were corrected. The clock could also run at twice real time, so clocks that were ahead for half of
the retention expired every outcome.

| Option | Result |
|---|---|
| Start the clock when an id's time agrees with it (0.4.0) | The application's clocks are usually as wrong as the nodes'. It also needed a second, provisional watermark. |
| Let the watermark move back | An id whose outcome was deleted would run twice. |
| Age samples of the clock by monotonic time (chosen) | An id expires early only if the median is ahead at two times that are a whole retention apart. |

A shard keeps about 16 samples, in the record that it already rewrote every 10 s. The watermark itself advances with monotonic time between samples. So expiry has no steps,
and a watermark of an earlier release keeps moving without a migration. Without that, an upgraded cluster would have deleted nothing for 35 days.

**Cost.** Time without a leader, and up to 10 s at each change of leader, is not counted, so expiry is late by that much until a later sample is old enough.
A cluster that is younger than the retention runs ids of any age. That is safe, since it has forgotten none.

`ExpiryTest` has the cases.
