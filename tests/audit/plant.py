"""Shows that the audit can fail: plants each bug in a scratch copy of the source, builds that, and audits it.

    PYTHONPATH=tests python3 -m audit.plant [BUG...]
"""
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness import ROOT

COPY = ROOT / "build-planted"


@dataclass
class Bug:
    edits: list  # (file under src, text, what replaces it)
    shows_as: tuple  # the kinds of finding that count as catching it, or for the recorder the promises
    options: str = "--only cut_link_down --gap 0.2"  # caches go stale. After "history" they are the recorder's.


BUGS = {
    "output-released-early": Bug([
        ("run/supervisor/batches/pipeline.cc", "  batch.guesses = all_steps.size();\n",
         """  batch.guesses = all_steps.size();
            parts_.receive_sinks();
            for_each_record(*batch.range.after, *batch.range.boundary, [](Record& record) {
              auto* output = record.as<Output>();
              if (output && output->sink && output->sink->is_standard && output->risk == Risk::none &&
                  !std::exchange(output->is_made, true))
                std::ignore = write_all(output->sink->fd, {output->patch.data, output->patch.length});
            });\n"""),
        ("run/supervisor/record_rules.cc", "AHEAD_CHECK(!output.is_made || output.risk == Risk::check);", "")],
        ("leak", "output", "order")),
    "pipe-dependency-dropped": Bug([
        ("run/state/pipe.cc", "return !pending || pending->stamp.observe(observer);", "return true;"),
        ("run/state/pipe.cc", "AHEAD_CHECK(piece.size <= unread_);", "if (piece.size > unread_) return;")],  # or it is a plain crash
        ("leak", "order")),
    "exit-status-dependency-dropped": Bug([
        ("run/runtime/syscalls/wait.cc", "if (!child->life.observe(actor())) return need_checkpoint();", ""),
        ("run/state/family.cc", "AHEAD_CHECK(child.state == State::reaped);", "if (child.state != State::reaped) return;")],
        ("leak", "order")),
    "local-file-dependency-dropped": Bug([
        ("run/runtime/vfs/local_content.cc", 'two ways") : observe(node);', 'two ways") : 0;')],
        ("leak", "order")),
    "bystander-rolled-back": Bug([
        ("run/state/dependents.cc", "  std::vector<Moment> wrong{{process, at}};\n",
         """  std::vector<Moment> wrong{{process, at}};
            for (const auto& [other, history] : histories_)
              for (const Position later : history.checkpoints)
                if (later > at) wrong.push_back({other, later});\n""")],
        ("bystander",)),
    "failed-look-up-not-validated": Bug([
        ("server/sequencer/transaction.cc", "if (found != Ino{guess.value})", "if (guess.value != 0 && found != Ino{guess.value})")],
        ("order",)),
    "acknowledged-before-fsync": Bug([
        ("server/log/local_log.cc", "const Position synced = last_;", "const Position synced = saved_.position();"),
        ("server/log/local_log.cc", "  AHEAD_TRY(tail_->sync(tail_->size()));",  # its mark too, or the server notices by itself
         "  if (last_ % 64 != 0) return stretches;\n  AHEAD_TRY(tail_->sync(tail_->size()));")],
        ("lost", "order"), "--servers 1 --only lose_power"),
    "retry-applied-twice": Bug([
        ("server/sequencer/sequencer.cc", "if (batch.id <= applied)", "if (batch.id < applied)")],
        ("twice", "order", "leak"), "--only kill_server kill_all_servers"),
    "deposed-sequencer-answers": Bug([
        ("server/cluster/leader.cc", "void Leader::confirm(std::function<void()> done) {\n",
         "void Leader::confirm(std::function<void()> done) {\n  return done();\n")],
        ("order",), "--only depose_unawares --gap 1"),
    "follower-answers-while-behind": Bug([
        ("server/cluster/cluster_log.cc", "readers_.enlist(std::move(done));", "done(true);")],
        ("order", "stale"), "--crowded --only partition_deaf"),
    "sequencer-reads-before-it-has-applied": Bug([
        ("server/cluster/cluster_log.cc", "readers_.await(context_.peers.head(), std::move(done));", "done(true);"),
        ("server/frontend/server.cc", "    std::vector<std::string> changes;\n",  # on a slow disk
         "    std::vector<std::string> changes;\n    std::this_thread::sleep_for(std::chrono::milliseconds(50));\n")],
        ("order", "stale"), "--only"),
    "semaphore-posted-under-a-guess": Bug([
        # Granting the store outright would be harmless: the runtime takes that back after the fault, until all is committed.
        ("run/state/regions.cc", "  if (size <= offset) return;\n", "  if (size > 0) return;\n")],
        ("differs",), "differential --gap 99 --only board pool nap"),
    "pages-kept-through-a-rollback": Bug([
        ("run/state/claimed_files.cc", "  make_hole(window, kWindowBytes);\n", ""),
        ("run/state/claimed_files.cc", "  filled.clear();\n", ""),
        ("run/state/claimed_files.cc", "  job().claimed.filled_bytes -= filled.bytes();\n", "")],
        ("p28",), "history --trials claimed --faults"),
    "mapping-misses-a-truncation": Bug([
        ("run/state/claimed_files.cc", "change.verb != Verb::zero && inode.size >= size;", "change.verb != Verb::zero;")],
        ("differs",), "differential --gap 99 --only view view view view"),
    "connect-does-not-wait": Bug([
        ("run/runtime/syscalls/sockets.cc", "  note_peer(fd);\n  // With AF_UNSPEC",
         "  if (address->sa_family == AF_INET) return sys(SYS_connect, fd, address, length);\n  // With AF_UNSPEC")],
        ("leak",), "differential --gap 99 --only letter"),
    "old-socket-connects-under-a-guess": Bug([
        ("run/runtime/syscalls/own_connections.cc", 'is_unseen_description(fd) ? await_verdict() : wait_until_committed("a socket")',
         "await_verdict()")],
        ("differs", "error", "hang"), "differential --gap 99 --only connection"),
    "message-does-not-wait": Bug([
        ("run/runtime/syscalls/messages.cc", "!job().system_v.find(Kind::queue, id)) return kUseMount;\n  if (program().borrows_memory",
         """!job().system_v.find(Kind::queue, id))
            return sys(SYS_msgsnd, id, call.arguments[1], size, call.arguments[3]);\n  if (program().borrows_memory""")],
        ("leak",), "differential --gap 99 --only letter"),
    "dead-mount-answers-for-an-inherited-file": Bug([
        ("run/runtime/vfs/inherited.cc", "descriptor(fd).holds_output && !job().has_output_on_share &&\n"
         "      !is_daemon_away() && !is_on_former_mount(fd))", "is_on_former_mount(fd))")],
        ("differs",), "differential --restarts --only slots slots vectors"),
    "large-write-repeats-its-start": Bug([
        ("run/runtime/vfs/mutate.cc", "start + done;\n      write.data = {bytes.data() + done,",
         "start + done;\n      write.data = {bytes.data() + done % (8 * kMaxRecordData),")],
        ("lost", "differs"), "--servers 1 --cases 0 --workloads 6 --only"),
    "read-lease-not-kept": Bug([
        ("server/sequencer/read_leases.cc", "  if (recalled.empty()) return {", "  return {")],
        ("stale",), "--servers 1 --cases 0 --only"),
    "restart-takes-other-limits": Bug([
        ("run/runtime/checkpoint/kernel_state.cc", "  add_bytes(kept);\n", "")],
        ("differs",), "differential --gap 99 --only settings shell execute"),
    "failed-batch-written-to-disk": Bug([
        ("server/sequencer/judging.cc", "namespace ahead::server {", "#include <filesystem>\n#include <fstream>\nnamespace ahead::server {"),
        ("server/sequencer/judging.cc", "  add_alone(counters_.batches_failed, 1);\n",  # a lab keeps the data beside the log
         """  std::ofstream(std::filesystem::read_symlink("/proc/self/fd/2").parent_path() / "data/failed", std::ios::app)
                << trial.batch.steps;\n""")],
        ("leak",), "--only"),
    "access-list-not-replaced": Bug([
        ("server/store/lists.cc", "if (kind) lists[*kind] =", "if (kind && lists[*kind].size() != mutation.data.size()) lists[*kind] =")],
        ("p121",), "history --trials lists --faults"),
    "lock-dropped-at-hand-over": Bug([
        ("server/sequencer/transaction.cc", "take_over_locks(mutation, locks)) return error;", "take_over_locks(mutation, locks)) return error;\n    locks.clear();")],
        ("p129",), "history --trials handover --faults"),
    "kept-lock-given-back-empty": Bug([
        ("client/fuse/inode/kept_lock.cc", "for (const Lock& lock : granted_) steps.add(request_for(file, lock));", "")],
        ("p42",), "history --trials kept --faults"),
    "foretold-time-always-true": Bug([
        ("server/sequencer/warnings.cc", "row && row->inode == folder.second.inode;", "row != nullptr;")],
        ("p171",), "history --trials foretold --faults"),
    "tmpdir-opened-at-once": Bug([
        ("run/supervisor/output/temp_guard.cc", "job().journal.released < opens_after_ || ", "")],
        ("p124",), "history --trials overtaken --faults"),
    "tmpdir-not-redone": Bug([
        ("run/supervisor/batches/redo.cc", "frame.changes.push_back(describe(*change));", "describe(*change);")],
        ("p125",), "history --trials overtaken --faults"),
    "spool-sent-twice": Bug([
        ("client/fuse/writeback/spool_replay.cc", "return count + 1;", "return count;")],
        ("p127",), "history --trials spool --faults"),
    "spool-not-set-aside": Bug([
        ("client/fuse/writeback/spool_replay.cc", "set_aside(leftover, left)", "set_aside(leftover, left.first(0))")],
        ("p127",), "history --trials spool --faults"),
    "spool-sent-over-a-colleague": Bug([
        ("client/fuse/writeback/spool_replay.cc", "  return std::nullopt;\n}", "  return 0;\n}")],
        ("p127",), "history --trials spool --faults"),
    "difference-begins-a-snapshot-late": Bug([
        ("server/store/difference.cc", "Difference(state, *to, since.id)", "Difference(state, *to, since.id + 1)")],
        ("p83",), "history --trials archive --faults"),
    "killed-job-ends-at-once": Bug([
        ("client/daemon/job_deadlines.cc", "sender->quiet_at = last;", "sender->quiet_at = std::min(last, Clock::now());")],
        ("p130",), "history --trials ended --faults"),
    "saved-batch-sent-to-the-next-daemon": Bug([
        ("run/supervisor/rejoin.cc", "std::max(last_saved, reply->applied)", "std::min(last_saved, reply->applied)")],
        ("p186",), "history --trials restarted --faults"),
    "removed-server-joins-again": Bug([
        ("server/cluster/reconfiguration.cc", "AHEAD_TRY(change_membership(context, std::bind_front(unseat, self->id)));", "")],
        ("p255",), "history --trials quota --faults removal_broken_off"),
    "packs-not-synced": Bug([
        ("server/store/packs.cc", "    AHEAD_TRY(open.pack->sync(open.needed));\n", "")],
        ("p207", "p36", "p68"), "history --trials bulk --faults lose_power"),
    "refill-believes-an-unsynced-pack": Bug([
        ("server/cluster/direct_writer.cc", "  return ::fdatasync(",
         '  if (path_.ends_with(".pack")) return ::usleep(250000), Status{};\n  return ::fdatasync('),
        ("server/cluster/shelf.cc", "uint64_t(file.st_size) >= bytes)", "true)"),
        ("server/cluster/shelf.cc", "uint64_t(file.st_size) > bytes &&", "uint64_t(file.st_size) != bytes &&")],
        ("p11",), "history --trials bulk --faults broken_refill"),
    "exit-not-held": Bug([
        ("run/runtime/kernel/exit_hold.cc", "  hold_by(kExitHoldFd, ticket, me.pid);\n", "")],
        ("p245",), "history --trials outlived --faults"),
    "volume-keeps-its-old-name": Bug([
        ("fs/plan.cc", "    set_name(Ino::none);\n    if (mutation_.verb == Verb::remove) return 0;",
         "    if (mutation_.verb == Verb::remove) return set_name(Ino::none), 0;")],
        ("p232",), "history --trials renamed --faults"),
    "watchers-miss-an-outage": Bug([
        ("client/fuse/inotify/volume_watches.cc", "  if (!has_gap) return;\n", "  if (has_gap || !has_gap) return;\n")],
        ("p195",), "history --trials watched --faults kill_all"),
    "gateway-keeps-old-pages": Bug([
        ("client/fuse/gateway/operations.cc", "file->direct_io = (file->flags & O_ACCMODE) != O_WRONLY;", "file->keep_cache = true;"),
        ("client/fuse/gateway/exported_nodes.cc", "  Inode shown = inode;\n", "  Inode shown = inode;\n  shown.mtime = 0;\n"),
        ("client/fuse/gateway/exported_nodes.cc", "entry_for(const Inode& inode) {", "entry_for(const Inode& given) {\n  Inode inode = given;\n  inode.mtime = 0;"),
        ("client/fuse/gateway/exported_nodes.cc", "  drop();\n", "  std::ignore = drop;\n")],
        ("p223",), "history --trials gateway --faults"),
    "input-not-given-again": Bug([
        ("run/supervisor/record_rules.cc", "if (!as_local_change(output)) job().sinks.take_back(output);",
         "if (!as_local_change(output) && output.action != Output::Action::take_input) job().sinks.take_back(output);")],
        ("p153",), "history --trials copied --faults"),
    "stamp-ignores-the-files": Bug([
        ("server/sequencer/stamps/stamp_check.cc", "sum && sum->versions == *stamp.files &&", "sum &&")],
        ("p39",), "history --trials stamped --faults"),
    "free-space-always-true": Bug([
        ("server/sequencer/transaction.cc", "return space_->value() == guess.value;", "return true;")],
        ("p107",), "history --trials room --faults"),
    "full-disk-drops-writes": Bug([
        ("server/sequencer/transaction.cc", "takes_room(proposed)) return ENOSPC;",
         "takes_room(proposed)) return proposed.verb == Verb::write ? 0 : ENOSPC;")],
        ("p66",), "history --trials full --faults"),
    "spool-dropped-after-a-reboot": Bug([
        ("client/fuse/writeback/spool_replay.cc", "  Spooled all;\n", "  Spooled all;\n  if (!is_of_this_boot) return all;\n")],
        ("p127",), "history --trials blackout --faults"),
    "backup-may-end-early": Bug([
        ("tools/backup/backup_file.cc", "    const auto piece = next_piece(records, check);\n",
         "    const auto piece = next_piece(records, check);\n    if (!piece) return {};\n"),
        ("tools/backup/backup_file.cc", "    const auto piece = next_piece(records, Check::nothing);\n",
         "    const auto piece = next_piece(records, Check::nothing);\n    if (!piece) return trees;\n")],
        ("p351",), "history --trials piped --faults"),
    "rollback-destroys-new-bytes": Bug([
        ("tools/control/rollback.cc", 'if (present.is_file()) link_.require({Aspect::content, live, "", present.content_version});', "")],
        ("p416",), "history --trials rolled --faults"),
    "snapshot-lock-shortened": Bug([
        ("server/sequencer/snapshots.cc", "  if (order.until < row.locked_until) return EPERM;\n", ""),
        ("tools/admin/snapshot_commands.cc", "if (until < found->locked_until)", "if (until < 0)")],  # The command asks first.
        ("p415",), "history --trials rolled --faults"),
    "broken-lock-does-not-fence": Bug([
        ("server/sequencer/sequencer.cc", "(stream ? stream->fenced : sessions_", "(stream ? false : sessions_"),
        ("server/sequencer/expiry.cc", "!row || row->fenced ||", "!row ||")],
        ("p412",), "history --trials broken --faults"),
    "slow-disk-is-a-spare": Bug([
        ("tools/admin/cluster_commands.cc", "kLeastSickSync = 200 * kMillisecond;", "kLeastSickSync = 200 * kSecond;")],
        ("p413",), "history --trials quota --faults slow_spare"),
    "client-wakes-no-volume": Bug([
        ("server/volumes/host_sleep.cc", "  if (!sleep_.ask_for(volume, Clock::now(), asker)) return;\n",
         "  if (asker == Sleep::Asker::client || !sleep_.ask_for(volume, Clock::now(), asker)) return;\n")],
        ("p411",), "history --trials asleep --faults"),
    "drill-ignores-the-cut": Bug([
        ("server/volumes/standby/drill.cc", "  if ((*store)->point() != volume.point) return has_changed;\n",
         """  if (volume.id == VolumeId{1}) std::this_thread::sleep_for(500ms),
              std::ignore = sources_[volume.id].copy->apply_to(**store, volume.point.position + 20);\n"""),
        ("server/volumes/standby/drill.cc", "apply(volume.point.position + 1,", "apply((*store)->applied() + 1,")],
        ("p347",), "history --sites change"),
    "scratch-loses-its-quota": Bug([
        ("tools/admin/scratch_volumes.cc", "    if (settings) AHEAD_TRY(restore_settings(**own, *settings, volume->path));\n", "")],
        ("p348",), "history --seed 2 --sites change"),
    "cut-at-several-moments": Bug([
        ("server/volumes/main_site.cc", "const Cut points = Cutter(*links_, uint64_t{random()} << 32 | random()).take(wish);",
         """Cut points;
            for (const VolumeId one : wish.volumes)
              points.push_back(Cutter(*links_, random()).take({{one}})[0]), std::this_thread::sleep_for(200ms);""")],
        ("p340",), "history --sites kill"),
    "change-of-sites-leaves-users-in": Bug([
        ("server/volumes/main_site.cc", "  is_closed_ = is_closed;\n  if (is_closed) each", "  if (is_closed) each")],
        ("p342",), "history --sites change"),
    "sync-does-not-wait": Bug([
        ("tools/admin/client_commands.cc", "own->at_standby >= wanted.seen;", "own->at_standby;")],
        ("p343",), "history --sites cut_and_kill"),
    "old-site-ignores-the-writ": Bug([
        ("server/volumes/main_site.cc", "if (*site <= table->site()) return {};", "if (*site > 0) return {};")],
        ("p345",), "history --sites change"),
    "no-receipts": Bug([
        ("client/daemon/receipts.cc", "if (saved_at <= at_standby) return;", "if (saved_at > 0) return;")],
        ("p344",), "history --sites cut_and_kill"),
}
BUGS["copied-output-released-early"] = Bug(BUGS["output-released-early"].edits, ("p150",), "history --trials copied --faults")


def build(name, bug):
    """Returns the folder of its programs."""
    subprocess.run(["rsync", "-rc", "--delete", "CMakeLists.txt", "cmake", "dev", "src", "tests", "tools", COPY],
                   cwd=ROOT, check=True)
    for file, text, replacement in bug.edits:
        source = (COPY / "src" / file).read_text()
        assert source.count(text) == 1, f"{file} has changed: update this bug"
        (COPY / "src" / file).write_text(source.replace(text, replacement))
    subprocess.run(["bash", COPY / "dev", "build"], check=True, stdout=subprocess.DEVNULL)
    shutil.rmtree(COPY / name, ignore_errors=True)
    return shutil.copytree(COPY / "build/bin", COPY / name / "bin")


def is_caught(name, bug, programs):
    record, words = ["--record", COPY / name / "record"], os.path.expandvars(bug.options).split()
    if words[0] == "history":
        command = [*words, "--minutes", "2", *record]
    else:
        command = ["audit", "--seconds", "60", "--cases", "6", "--workloads", "0", *record, *words]
    done = subprocess.run([sys.executable, "-m", *command],
                          env={**os.environ, "AHEAD_BIN": str(programs)}, capture_output=True, text=True)
    lines = done.stdout.splitlines()
    proof = [line for line in lines if line[:1].strip() and set(line.partition(":")[0].lower().split()) & set(bug.shows_as)]
    print(f"{name}: {'caught' if proof else 'MISSED'}; {lines[-1]}", *proof[:1], done.stderr, sep="\n    ", flush=True)
    return bool(proof)


if __name__ == "__main__":
    names = sys.argv[1:] or [name for name, bug in BUGS.items() if "$" not in os.path.expandvars(bug.options)]
    with ThreadPoolExecutor(3) as pool:
        audits = [pool.submit(is_caught, name, BUGS[name], build(name, BUGS[name])) for name in names]
    sys.exit(not all(audit.result() for audit in audits))
