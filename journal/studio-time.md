# Where the time of the studio run goes

## Questions that need separate machines

0.3.0 has never run on more than one machine. On one, the round trip is 0.05 ms and all processes share their cores, so it cannot answer these:

1. Eight machines: do the scripts work, and does 0.3.0 start, fill and survive a power loss over a network with a round trip of 2 to 3 ms?
2. Sixty machines: where does the time of the studio run go, what do certificates and position reports add to 0.2.0, and how far is either from the echo service?
3. The same machines: what do a lost machine at the peak, the power loss of a rack and a rolling restart cost, and does every block end with three copies?
