#pragma once

#include "client/upload/form_chooser.hpp"
#include "client/upload/slab_sender.hpp"

namespace farsolve::client {

// The coded part of one sender's share: the strips of parts of which it has every row. Its other rows go raw,
// and the workers code those at the commit (journal/4082). The first sender's order of columns serves all.
// Its calls throw Failure, and come from one thread at a time.
class StripUpload {
 public:
  // `shape` opens the upload, which stops being rereadable if it is coded. `on_done` hears of raw bytes that
  // are stored, from any thread.
  StripUpload(Failover& cluster, const std::string& id, Json shape, Coding coding,
              std::function<void(const std::string&)> on_waiting, std::function<void(Bytes)> on_done);

  // Whether it may take strips of a sender that has so many. Small matrices cost it no request.
  bool may_take(Index strips);
  // Whether it takes them. Unless that is known, it looks at this one, and maybe at `sample`, which is whole
  // rows. Only with `asks_all` does it ask every worker what is stored of a share that was never begun.
  bool settle(Index strip, const std::function<Buffer()>& read, const codec::Entries* sample, bool asks_all);

  // Once it does: see SlabSender.
  SlabSender& slabs() { return slabs_; }
  bool is_closed() const { return is_coding() && uploader_.closed(); }
  bool has_sent() const { return uploader_.sent() > 0; }
  bool is_coding() const { return form_ == Form::coded; }

  // The rest hold while nothing is on its way.

  // How many raw parts its strips stand for, and those of which it has sent anything.
  UploadCounts counts() const;
  bool is_whole_matrix() const { return is_coding() && slabs_.maker()->knows_all_sums(); }
  // Fails with conflict unless the job, which has been committed, has these very slabs.
  void compare(const Json& job);
  // Marks the raw parts whose strips the cluster has whole.
  void mark_stored(std::vector<bool>& parts);

 private:
  enum class Form { unknown, open, raw, coded };

  Failover& cluster_;
  const std::string id_;
  Json shape_;
  const MatrixParts matrix_;
  const Bytes memory_;
  const Coding coding_;
  const UploadObserver observer_;
  const std::function<void(Bytes)> on_done_;
  Form form_ = Form::unknown;
  std::map<Index, bool> was_sent_;  // by strip
  Uploader uploader_;
  FormChooser chooser_;
  SlabSender slabs_;
};

}  // namespace farsolve::client
