# The study start, the peak and faults on real machines

Shared proxies, demand priority and direct bulk reads have been measured with 16 workers on one machine ([study-start.md](study-start.md)).

## Questions that one machine cannot answer

1. What does a read of the first run cost on idle cores, and under 1,500 followers?
2. Does the median stall reach 0.5 s at 2 ms, and how close to its floor does it get at 20 ms? Which phase holds the rest?
3. Do 1,500 followers get the live trace in time, when each may ask only every few seconds?
4. What is the storage CPU time of a run spent on, and how much of it could a pack save?
5. What do another run's launch and an unrelated run suffer meanwhile?
6. What is the slowdown of the lab at peak with 56 workers?
7. What do 200 readers lose when a storage node is killed or goes silent, and when the leading replica is killed?
8. Which TLS group is negotiated?
9. Do the replicas keep up with 150 runs a second on these machines, after the changes below?
