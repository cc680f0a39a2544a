# Finalized reads beside the reference load

The target is 20,000 finalized balance reads a second on each of 40 validators beside 50,000 tx/s, with read p99 at most 15 ms and write p99 within 10%.
Release 0.1.0 gave read p50 31 and p99 83, and raised write p99 from 65 to 94. Times are in milliseconds.
