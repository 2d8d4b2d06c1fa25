#include "server/store/patient_files.h"

#include "base/fd.h"

namespace ahead::server {
namespace {

using rocksdb::FileOptions, rocksdb::IODebugContext, rocksdb::IOOptions, rocksdb::IOStatus;

// The status has only the errno's text, but nothing has set errno since.
IOStatus patiently(const auto& open) {
  for (;;) {
    errno = 0;
    IOStatus status = open();
    if (status.ok() || !has_waited_for_descriptor(errno)) return status;
  }
}

class PatientFiles final : public rocksdb::FileSystemWrapper {
 public:
  PatientFiles() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "PatientFiles"; }
  IOStatus NewSequentialFile(const std::string& path, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             IODebugContext* debug) override {
    return patiently([&] { return target()->NewSequentialFile(path, options, file, debug); });
  }
  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* debug) override {
    return patiently([&] { return target()->NewRandomAccessFile(path, options, file, debug); });
  }
  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    return patiently([&] { return target()->NewWritableFile(path, options, file, debug); });
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* folder,
                        IODebugContext* debug) override {
    return patiently([&] { return target()->NewDirectory(path, options, folder, debug); });
  }
  IOStatus GetChildren(const std::string& path, const IOOptions& options,
                       std::vector<std::string>* names, IODebugContext* debug) override {
    return patiently([&] { return target()->GetChildren(path, options, names, debug); });
  }
  IOStatus LockFile(const std::string& path, const IOOptions& options, rocksdb::FileLock** lock,
                    IODebugContext* debug) override {
    return patiently([&] { return target()->LockFile(path, options, lock, debug); });
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> patient_files() { return std::make_shared<PatientFiles>(); }

}  // namespace ahead::server
