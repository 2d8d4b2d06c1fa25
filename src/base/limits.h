// The limits that a user can meet, or that several files share. A bound on one file's own work,
// such as how much it keeps in flight, stands at the top of that file. Freestanding.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ahead::inline base {

inline constexpr uint64_t kKiB = 1024, kMiB = 1024 * kKiB, kGiB = 1024 * kMiB;
inline constexpr uint64_t kPage = 4 * kKiB, kHugePage = 2 * kMiB;
// In nanoseconds.
inline constexpr int64_t kMicrosecond = 1000, kMillisecond = 1'000'000, kSecond = 1'000'000'000;

// Files.
inline constexpr size_t kMaxName = 255;
inline constexpr size_t kMaxPath = 4096;  // with its terminating zero
// Of one user. Active Directory allows 1,015.
inline constexpr size_t kMaxGroups = 1024;
inline constexpr unsigned kMaxDirectoryLookUps = 16;  // at once, by one server
inline constexpr int kMaxSymlinks = 40;
inline constexpr uint32_t kMaxLinks = 65000;
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 48;
inline constexpr uint64_t kLargestTransfer = 2 * kGiB - kPage;  // by one call, as in Linux
inline constexpr size_t kMaxListEntries = 128;                  // of one access list (ACL)
inline constexpr size_t kMaxXattrBytes = 64 * kKiB;             // all of one file's together

// Quotas and snapshots.
inline constexpr uint64_t kQuotaUnitBytes = 512;  // sizes are rounded up to it, and a name costs it
// Of a volume. It has 125 slots for them (fs/snapshot.h), and some must be left to rest.
inline constexpr size_t kMaxSnapshots = 120;
inline constexpr size_t kMaxScheduledSnapshots = 100;
inline constexpr size_t kMaxScheduleName = 64;

// The log.
inline constexpr size_t kMaxEntryBytes = 64 * kMiB;
inline constexpr uint64_t kLogSegmentBytes = 32 * kMiB;  // a local log's files

// The store.
inline constexpr size_t kMaxPatchDepth = 15;            // each costs a reader one more read
inline constexpr size_t kMaxUnsharedPatches = 250'000;  // that it remembers, to delete them early

// The cluster.
inline constexpr size_t kInlineRecordBytes = 16 * kKiB;  // a larger log record goes beside etcd
inline constexpr size_t kMaxRecordEntries = 4096;
inline constexpr size_t kBlobBytes = 2 * kMiB;
inline constexpr size_t kPeerBacklogBytes = 128 * kMiB;  // sent to one peer and not yet durable
// Of committed blobs that the sequencer's own disk has yet to take. With more, it resigns.
inline constexpr size_t kOwnBlobBacklogBytes = 128 * kMiB;
inline constexpr uint64_t kEtcdQuotaBytes = 8 * kGiB;

// The client's cache.
inline constexpr uint64_t kMaxIndexLiveBytes = 256 * kMiB;  // about a million files
inline constexpr uint32_t kMaxSegments = 512;
inline constexpr uint64_t kMinCacheBytes = 4 * kMiB;

// The mount.
inline constexpr size_t kMaxUnsavedMountBytes = 64 * kMiB;  // writers wait above this
// But each volume may have this much unsaved, and so may the file of a write() that has begun.
inline constexpr size_t kMaxUnsavedBytesOverBudget = 8 * kMiB;
inline constexpr int kOpenFileRefreshSeconds = 1;  // a file in use is checked at least this often
// Of one volume: see fuse/inotify/volume_watches.h. More news than that counts as a gap.
inline constexpr size_t kWatchedInodesPerSecond = 200, kMaxNewsForWatchers = 100'000;
// See fuse/threads/request_queue.h. A user has the first for each kind of request, while the mount
// has fewer than the second in all. They can always have the third for each kind and volume.
inline constexpr size_t kMountThreadsOfUser = 512, kMaxMountThreads = 4096, kSureMountThreads = 4;
inline constexpr unsigned kIdleMountThreads = 64;

// See server/sequencer/lock_turns.h. The second is for each user.
inline constexpr size_t kMaxLockTurnsOfFile = 64, kMaxFilesWithLockTurns = 16'384;
inline constexpr size_t kMaxDeferredLockTestsOfUser = 4096;  // further ones get ENOLCK

// The daemon's socket: see client/daemon/job_server.h. These are for all jobs of one user together.
inline constexpr size_t kMaxJobsOfUser = 4096;
inline constexpr size_t kJobMessageBytes = 64 * kMiB;  // being read, unanswered, or answered unread
inline constexpr size_t kMaxWarmingsOfUser = 16;
inline constexpr size_t kMaxRecoveriesOfUser = 1024;    // of ended jobs' $TMPDIRs
inline constexpr size_t kMaxLongWritesOfUser = 65'536;  // that are unfinished
// Of a shared host. One user has 65,536 subordinate uids as a rule, and each would get a client.
inline constexpr size_t kMaxUsersWithoutAccount = 64;
inline constexpr size_t kMaxOpenFilesOfJob = 200'000,
                        kMaxOpenFilesOfJobs = 1'000'000;  // on the share

// Import and export.
inline constexpr size_t kTransferWindowBytes = 32 * kMiB;  // on their way at once
inline constexpr size_t kTransferFoldersAtOnce = 512;

// Protocol.
inline constexpr size_t kBatchTargetBytes = 1 * kMiB;    // a batch is closed once it is this large
inline constexpr size_t kUrgentBatchBytes = 128 * kKiB;  // other streams overtake a larger one
// Of larger ones, unanswered. A server takes in this much, so that nothing else waits behind them.
inline constexpr size_t kBulkWindowBytes = 32 * kMiB;
inline constexpr size_t kMaxMessageBytes = 32 * kMiB;
inline constexpr size_t kReplyTargetBytes = 256 * kKiB;
inline constexpr size_t kLeastOmittedBytes =
    2 * kKiB;                                    // a shorter block is sent, however well known
inline constexpr size_t kMaxPinnedOrigins = 16;  // of one connection
inline constexpr int kPinnedOriginSeconds = 60;
// In a share's whole life. The inodes of the first 256 are numbered otherwise: see fs/volume.h.
inline constexpr uint32_t kEarlyVolumes = 256, kMaxVolumes = kEarlyVolumes + 16'384;
// A client that has been away for more of a volume's sequencers than this starts afresh.
inline constexpr size_t kMaxRememberedTerms = 4096;
inline constexpr size_t kMaxVolumeDepth = 64;  // folders above a volume's root, in one volume
// Of log that a server keeps in memory for those who copy one of its volumes.
inline constexpr uint64_t kMovingLogBytes = 256 * kMiB;
inline constexpr size_t kMaxKnownServers = 256;   // by a client
inline constexpr size_t kMaxLeasesPerBatch = 64;  // ranges that its numbers come from
inline constexpr uint64_t kLeaseInos = uint64_t{1} << 24;
inline constexpr uint64_t kSmallContentBytes = 64 * kKiB;  // sent unasked with a changed inode

// Read leases.
inline constexpr int64_t kLeaseTermNanoseconds =
    600 * kMillisecond;  // the most that a writer waits
// What a client counts on, in case its clock runs slower than the sequencer's.
inline constexpr int64_t kLeaseTrustNanoseconds = kLeaseTermNanoseconds * 9 / 10;
inline constexpr size_t kMaxLeasedFolders = 16 * 1024;  // of one connection, with those above them
inline constexpr size_t kMaxLeasedFoldersInAll = 4'000'000;
inline constexpr uint32_t kMaxLeasedInodes = 256 * 1024;     // of one client
inline constexpr uint64_t kMaxLeasedFilesInFolder = 20'000;  // of a larger one, only the names
inline constexpr size_t kMaxFoldersWantedAtOnce = 2000;

// What one batch may cost the sequencer: see docs/operate/server.md, "Budgets". One that costs more
// gets E2BIG. A client closes each batch at the targets, which are far enough below for that never
// to happen to it (fs/batch_cost.h).
inline constexpr uint64_t kMaxBatchWork = 2'500'000;  // a unit is about one look-up of a cached row
inline constexpr uint64_t kBatchTargetWork = 1'000'000;
inline constexpr uint64_t kMaxBatchContentBytes = 256 * kMiB;  // a write of a byte hashes its block
inline constexpr uint64_t kBatchTargetContentBytes = 96 * kMiB;
inline constexpr size_t kBatchTargetScatteredWrites = 1024;  // for a client that knows no more
inline constexpr uint64_t kWorkPerStep = 16, kWorkPerChange = 4, kWorkPerChangedRow = 24;
// Reading a row from the store costs the second. But a client cannot help it if the cache is too
// small to keep what was prefetched, so for the rows that a step names it is charged only the
// first.
inline constexpr uint64_t kWorkPerMiss = 8, kWorkPerColdRead = 50;
inline constexpr uint64_t kWorkPerCopiedItem = 8;  // a lock, or a folder with a hard link
inline constexpr uint64_t kItemsScannedPerWork = 8;
inline constexpr uint64_t kXattrBytesCopiedPerWork = 16;

// How the sequencer's thread is shared: see server/sequencer/thread/scheduler.h.
inline constexpr int64_t kTimeSliceNanoseconds = 3 * kMillisecond;
inline constexpr int64_t kLongestRestNanoseconds = 200 * kMillisecond;
inline constexpr int64_t kActiveNanoseconds =
    kSecond;                                       // others are spared for so long after a call
inline constexpr size_t kUserLogBytes = 4 * kMiB;  // of a user's entries, not yet applied
inline constexpr size_t kRowsPrefetchedAtOnce = 8192;
inline constexpr size_t kMaxPrefetchRounds = 32;  // each reads the next level of folders above
inline constexpr size_t kInodesKeptOpenAtOnce = 4096;
// Up to this much is hashed on the sequencer's thread if it needs no read, which takes no longer
// than handing it over would.
inline constexpr uint64_t kInlineContentBytes = 96 * kKiB;
inline constexpr uint64_t kSmallContentJobBytes = 512 * kKiB;  // never waits behind a larger one
inline constexpr size_t kSmallContentThreads = 8, kSmallContentJobsPerUser = 6;
inline constexpr size_t kLargeContentThreads = 4, kLargeContentJobsPerUser = 2;
inline constexpr uint64_t kMaxPendingChunkBytes = 1 * kGiB;  // confirmed, and not yet in the store
// A user's first leases in a minute have a row each, and later ones share a row among so many.
inline constexpr uint64_t kSingleLeasesPerUser = 64, kLeasesPerExtent = 4096;

// Batches that span volumes: see server/sequencer/spanning/read_locks.h. A sequencer counts on its
// read locks in another volume for the first time after it was last heard there. They are dropped
// after the second, if its volume gives no sign of life.
inline constexpr int64_t kReadLockTrustNanoseconds = 300 * kMillisecond;
inline constexpr int64_t kReadLockLapseNanoseconds = kSecond;
inline constexpr size_t kUserCheckBytes = 8 * kMiB;  // of his checks that have yet to be answered
inline constexpr size_t kMaxReadLocksPerUser = 2'000'000;  // in one volume; further checks wait
// A batch that has waited this long for another volume is sent back to its client.
inline constexpr int64_t kNeighbourPatienceNanoseconds = 2 * kSecond;

// Servers.
inline constexpr uint32_t kMaxBatchSteps = 1 << 19;
inline constexpr size_t kMaxRequestBytes = 2 * kMiB;  // any message, less a batch's steps
inline constexpr size_t kMaxFactsPerVerdict = 50'000;
inline constexpr size_t kMaxListsOffered = 4096;  // files' access lists, in a verdict or a change
inline constexpr size_t kEntryTargetBytes = 256 * kKiB;  // an entry is closed once it is this large
inline constexpr size_t kSplitEntryBytes = 16 * kMiB;    // one batch's chunks are split at this
inline constexpr size_t kMaxUncommittedBytes = 64 * kMiB;
inline constexpr size_t kReadTimeBuckets = 1 << 18;  // 32 MiB, for a million facts
// Times by a clock that has since been set back are accepted for so long, which outlasts a client's
// patience, and if they are no further ahead than this.
inline constexpr int64_t kClockMemoryNanoseconds = 15 * 60 * kSecond;
inline constexpr int64_t kMaxSetbackNanoseconds = 86'400 * kSecond;
// Clients correct their clocks by the servers', so only a broken or hostile one is further ahead.
inline constexpr int64_t kFutureToleranceNanoseconds = 100'000'000;
// Of a user's floors of times (server/sequencer/timestamps.h). Beyond it his streams share one.
inline constexpr size_t kMaxFloorBytesPerUser = 16 * kMiB;
inline constexpr size_t kMaxReadsPerReport = 1000;
inline constexpr size_t kMaxLocksPerFile = 10'000;
inline constexpr size_t kLocksPerFileOnAFullDisk = 64;
inline constexpr size_t kMaxLockedFilesPerStream = 65'536;  // further locks get ENOLCK
// A stream that ends or is fenced gives up its locks in steps, each of which rewrites this many.
inline constexpr size_t kLocksReleasedAtOnce = 50'000;
inline constexpr uint64_t kDiskReserveBytes = 1 * kGiB;  // with less free, writes get ENOSPC
inline constexpr size_t kMaxStreamsPerSession = 100'000;
inline constexpr size_t kMaxStreamsPerUser = 250'000;  // that have a row; further ones get EDQUOT
inline constexpr size_t kMaxOpenStreamsPerUser =
    1'000'000;  // on all his connections, with a row or not
inline constexpr int64_t kStreamLifetimeNanoseconds = kSecond * 30 * 86'400;  // if silent
// Other writers of a file wait this long for the next part of a long write, and then go ahead.
inline constexpr int64_t kLongWritePatienceNanoseconds = 15 * kSecond;
// Of one stream. Where their appends ended is kept until the client has heard their verdicts.
inline constexpr uint64_t kMaxBatchesWithAppendEnds = 8192;
inline constexpr size_t kOrphansPerTick = 2'000;
inline constexpr size_t kMaxUnansweredBytes = 8 * kMiB;  // of one client, which then has to wait
inline constexpr size_t kMaxUnansweredBytesInAll = 256 * kMiB;
// Of one user's large messages on all connections, half received or unanswered. More are not read.
inline constexpr size_t kUserMessageBytes = 128 * kMiB;
// Of answers to one user that have yet to be sent. Beyond it, a connection gets one at a time.
inline constexpr size_t kUserAnswerBytes = 128 * kMiB;
// One connection may go beyond kUserMessageBytes to finish its message. It is closed if it falls
// silent.
inline constexpr int kOverdraftSilenceSeconds = 30;
// A message below this size is too cheap to decode for its time to be counted against its user.
inline constexpr size_t kTrivialMessageBytes = 1 * kKiB;
inline constexpr size_t kMaxFetchesAtOnce = 8;    // long answers to one client
inline constexpr size_t kMaxUnvisited = 1 << 20;  // folders that a FetchTree remembers
inline constexpr size_t kMaxWatches = 100'000;    // of one client
inline constexpr size_t kMaxHandles = 16 * 1024;  // a connection remembers up to twice as many
inline constexpr size_t kMaxRanges = 64 * 1024;   // in one FetchContent
inline constexpr size_t kMaxQueuedChangeBytes = 16 * kMiB;
inline constexpr uint64_t kChangeBytesPerSecond = 64 * kMiB;  // to all clients together
inline constexpr uint64_t kFolderChangeBytesPerSecond = 6 * kMiB;
inline constexpr uint64_t kFlushAfterBytes = 64 * kMiB;  // bounds the log that a restart replays

// Connections.
inline constexpr size_t kSendBacklogBytes = 4 * kMiB;  // senders of much data wait above this
inline constexpr int kUnsentSocketBytes = 64 * kKiB;   // what an urgent message cannot overtake
inline constexpr int kHandshakeSeconds = 60;           // three round trips of 10 s, with slack
// TLS 1.3 allows AES-GCM about 24 million records (RFC 8446, 5.5). This is a GiB at most.
inline constexpr uint64_t kMaxRecordsUnderOneKey = 1 << 16;
// Of connections that have yet to prove who they are. At this many, or when no more connections
// fit, the address that has the most loses some, unless it has only a few and they are young.
inline constexpr size_t kMaxHandshakes = 4096;
inline constexpr size_t kFewHandshakes = 16;
inline constexpr int kYoungHandshakeSeconds = 10;
// A message up to this size is always read. A larger one counts against its user's memory.
inline constexpr size_t kSmallMessageBytes = 160 * kKiB;
inline constexpr size_t kMaxPeerConnections = 1024;
inline constexpr size_t kReservedDescriptors = 6144;  // for a volume: its store's, and its peers'
// No client is accepted while a server has only this many free, or an eighth of all.
inline constexpr size_t kSpareDescriptors = 2048;
inline constexpr size_t kMaxMonitorConnections = 16;  // a further one displaces the oldest

// Jobs.
inline constexpr uint64_t kLeastMaxUndo = 1 * kMiB;
inline constexpr uint64_t kDefaultMaxUndo = 2 * kGiB;
inline constexpr uint64_t kDefaultClientMaxUndo = 8 * kGiB;  // of all its jobs together
// For each kDefaultMaxUndo of its share, a job may keep one checkpoint for so many processes of its
// user's limit. With their relays, the jobs of a client take half of that limit by default.
inline constexpr uint64_t kProcessesPerCheckpoint = 16;
inline constexpr uint64_t kLeastMaxCheckpoints = 16;
inline constexpr uint64_t kMaxJournalBytes = 128 * kMiB;  // of the cap; the rest is for checkpoints
// See wire/local/redo_log.h. The log repeats part of the journal, and some of it after a rollback.
inline constexpr uint64_t kMaxRedoBytes = 8 * kMaxJournalBytes;
inline constexpr uint64_t kMaxRedoEntries = 1 << 22;  // frames and changes
inline constexpr int kMaxRedoDepth = 2048;  // of folders: what a path of 4096 bytes can reach
inline constexpr uint64_t kMaxLookBytes = 64 * kMiB;  // of unconfirmed looks at local disk
inline constexpr uint64_t kMaxOpenBytes = 4 * kBatchTargetBytes;
inline constexpr uint64_t kMaxOpenGuessBytes = 128 * kKiB;
// Beside mutations. These are at most 40,000 guesses, which fit in the rest of kMaxBatchWork.
inline constexpr uint64_t kMaxOpenMixedGuessBytes = 1280 * kKiB;
inline constexpr uint64_t kMaxOpenRewrittenBytes = kMaxMessageBytes * 3 / 4;
// One attempt writes this much at most, since it copies the bytes under the job's lock.
inline constexpr size_t kLargestWrite = 1 * kMiB;
inline constexpr uint64_t kMaxRecordData = 64 * kKiB;
inline constexpr uint64_t kProcessCost = 64 * kKiB;  // what the kernel spends on a small process
inline constexpr uint64_t kAtomicWrite = 4 * kKiB;   // PIPE_BUF
inline constexpr uint64_t kPipeBytes = 64 * kKiB;
inline constexpr uint64_t kSocketPairBytes =
    256 * kKiB;  // each way; more than the kernel would take
inline constexpr uint64_t kMaxCopiedMapping = 1 * kGiB;  // a larger one is paged in by the mount
// Of the cache, in all the mappings of a process. Each can take two of the kernel's. A mapping that
// would need more is read into memory if it is small, and otherwise paged in by the mount.
inline constexpr uint32_t kMaxMappedPieces = 16384;
inline constexpr uint64_t kMaxReadMapping = 4 * kMiB;
inline constexpr size_t kMaxMappings = 65536;  // in a process's table; the kernel allows as many
// By one mapping of a file of the share, and by a whole job. Larger ones go through the mount.
inline constexpr uint32_t kMaxRegions = 1024;  // of shared memory in a job that are stored to ahead
inline constexpr uint64_t kMaxRegionBytes = 4 * kGiB;
inline constexpr uint64_t kMaxBufferedTransfer =
    64 * kMiB;  // a read into, or a write from, such memory
// Transfers of a region in a row to processes that make no calls. Together they cost a round trip.
inline constexpr uint32_t kMostIdleTransfers = 64;
inline constexpr uint64_t kMaxLeasedBytes = 32 * kMiB, kMaxLeasedBytesInJob = 64 * kMiB;
inline constexpr uint64_t kMaxPatchedBytes = 64 * kMiB;
inline constexpr uint32_t kRollbacksUntilBackOff = 3, kBackOffFacts = 12;
inline constexpr uint8_t kChildCheckpointsInARow = 4;
inline constexpr uint32_t kMaxRollbackCount =
    8;  // by then a checkpoint serves only until the next batch boundary
// Signals from outside that a rollback can deliver again, and how many of them a process may have
// taken before it waits. The rest are for those that its threads have in hand, and for the blocked
// signals 63 and 64 that it holds.
inline constexpr size_t kSignalLogSize = 64, kSignalsAhead = 4, kMaxHeldSignals = 4096;
inline constexpr size_t kMaxPendingSignals = 65536;  // blocked ones that it keeps
inline constexpr size_t kMaxTimers =
    32;  // that a process may ever create and still be checkpointed
inline constexpr size_t kMaxInterests = 256;  // of its pipes in epoll sets; further ones turn real
inline constexpr uint32_t kMaxOwnLocks = 1024;  // that a job remembers; the server knows them all
inline constexpr size_t kMaxBarriers = 8;  // batches that wait for local effects; then processes do
inline constexpr size_t kMaxCarriedTimes = 256;            // after one rename: see vfs/late_times.h
inline constexpr uint64_t kMaxGuessedOutput = 16 * kMiB;   // held for one pipe or socket
inline constexpr uint64_t kMaxTerminalOutput = 4 * kMiB;   // held for one terminal
inline constexpr size_t kMaxTroubledStreams = 64;          // remembered as slow or broken
inline constexpr uint64_t kMaxReservedBytes = 512 * kMiB;  // on one local disk, for held writes
// A process up to this size takes a checkpoint just so that a write to the share can fail.
inline constexpr uint64_t kCheapCheckpointBytes = 128 * kMiB;
// A larger one does so only when the servers are this close to refusing writes.
inline constexpr uint64_t kShareRoomMargin = 2 * kGiB;
// What a job remembers for getcwd of folders that no listing shows: about a million names.
inline constexpr size_t kMaxUnlistedNameBytes = 64 * kMiB;
// Files in its own folders whose change time a job keeps as it first saw it.
inline constexpr size_t kMaxShownTimes = 1'000'000;
// Mounts of the share that a job can use, and as many inside it.
inline constexpr size_t kMaxShareMounts = 256;
inline constexpr uint32_t kMaxSinks = 900;
// Of the supervisor's limit on open files: for itself, and for the sinks that are always allowed.
inline constexpr uint64_t kSupervisorsOwnFiles = 96;
inline constexpr uint32_t kLeastSinks = 16;
inline constexpr uint32_t kMaxClosedTerminals = 32;  // whose closing has yet to be released
inline constexpr int kMaxDescriptors = 65536;

}  // namespace ahead::inline base
