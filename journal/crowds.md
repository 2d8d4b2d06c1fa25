# A crowd gets in, and a server dies at peak

**The question for separate machines.** On one machine 10,000 clients' own half of 30,000 handshakes starves the servers' half, and the backlog of a failover at
200,000 operations a second has no spare cores to be worked off on. How long do both take when three servers of 8 cores have their machines to themselves? Three
machines of clients are the fewest that have the descriptors.

**The second question.** One machine of 32 cores is full at about 600,000 a second. What do fifteen servers in five groups sustain, and which thread stops them?
