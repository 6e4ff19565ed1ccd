#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "client/http/line_sharer.hpp"
#include "client/upload/home_chooser.hpp"
#include "client/upload/part_reader.hpp"
#include "client/upload/silent_homes.hpp"
#include "client/upload/upload.hpp"
#include "codec/slabs/cut.hpp"

namespace farsolve::client {

PartDigests digests_of(const std::vector<Part>& parts);
Dtype matrix_dtype_in(const Json& document);
// Of a job as Uploader::finish() returns it.
bool is_committed(const Json& job);

Error takes_no_more(const std::string& id);
Error cancelled_early(const std::string& id);
// Whether the job or the run's upload is not there, so that opening it again may help.
bool is_unknown(const Error& problem);

// One sender's end of an upload. Its calls throw Failure. Any number of threads may send at once.
class Uploader {
 public:
  Uploader(Failover& cluster, const std::string& id, const UploadObserver& observer);

  // Joins the upload of the run that `shape` names, and creates it and the job if need be.
  void open(const Json& shape);
  // From now on, the cluster is asked before it is sent what it may have.
  void resume() { resumed_ = true; }
  // It tries to send again, until it next finds the job closed.
  void reopen() { closed_ = false; }
  // With `if_begun`, it learns nothing unless that part of A was sent before. Nobody may be sending.
  void learn_what_is_stored(std::optional<Index> if_begun = {});
  // In place of that, if the job named the parts that it has lost when it was opened: only those are sent. It
  // returns false if it named none, or the same as the last time.
  bool learn_what_is_wanted();
  // Whether the job names parts, and other ones than the last time.
  bool note_wanted(const Json& job);
  // Makes sending fail at a part of A that is stored with other numbers, and so shows that the upload is
  // another run's.
  void stop_at_other_numbers(bool stop) { stops_at_other_numbers_ = stop; }
  bool met_other_numbers() const { return met_other_numbers_; }  // since it was opened
  // Voids all that the upload holds, from any sender.
  void abort();

  // Whether the upload may be coded, and the cut that is in force if it is.
  bool takes_slabs() const { return plan_.value("takes_slabs", false); }
  std::string cut_sha256() const { return plan_.value("cut_sha256", ""); }
  // Of a committed job: the id under which its matrix came.
  std::string cut_key() const { return plan_.value("cut_key", ""); }
  // Whether that job has no fingerprint to be compared by.
  bool is_told_by_sum() const { return plan_.value("told_by_sum", false); }
  // The bytes of that cut.
  Result<std::string> fetch_cut();
  // Offers a cut. If it is then the one in force, the parts of A are its slabs until the next opening.
  // Returns false if the job takes none.
  bool put_cut(const std::string& bytes, const std::string& digest, const codec::Cut& cut);
  // They are raw parts after all.
  void leave_cut();

  MatrixParts cut() const { return {plan_.at("n"), matrix_dtype()}; }
  Dtype matrix_dtype() const { return matrix_dtype_in(plan_); }
  const Json& job() const { return plan_.at("job"); }  // as open() found it
  std::string number() const { return plan_.at("upload"); }
  // Whether somebody has committed the job. Our commit will tell whether with the same data.
  bool closed() const { return closed_; }
  Index sent() const { return sent_; }
  bool holds(const Part& part) const;
  bool holds_any(Index part_of_a) const { return stored_.contains({"matrix", part_of_a}); }
  bool needed(const Part& part) const;
  // See stop_at_other_numbers(). The part is needed.
  void refuse_other_numbers(const Part& part);
  // Equal for the parts of A that have the same home.
  Index home_number(Index part) const;
  Endpoint home_of(Index part) const;
  // The name of its home when the first sender of the run chose its rows by the homes.
  Endpoint share_home_of(Index part) const;

  std::vector<Part> matrix_parts(const RowSource& rows, Index first_row) const;
  std::vector<Part> rhs_parts(const RowSource& rhs) const;

  // Fills in every part's digest, and its terms if there is a fingerprint, and sends those that are needed.
  // Progress counts from `before`.
  void send(std::span<Part> parts, Bytes memory, const Fingerprint* fingerprint = nullptr, Bytes before = 0);
  // For whoever sends parts one by one, of which so many are `left`.
  void note_progress(Bytes done, Bytes total, Index left);
  // Sends one, if it is needed, whose digest is filled in.
  void send(const Part& part, const Body& body);
  // Sends those that are needed of piece records that have the same home.
  void send_pieces(const Buffer& records);
  // Sends the parts of it that the cluster lacked when the job was opened.
  void send_model(const ModelFile& model);

  // Its sender has taken on numbers that it had not sent before.
  void extend_share() { finished_in_.clear(), found_in_.clear(); }

  // During the rest, nobody may be sending. This sender's share is the parts in `whole`, and all its pieces.

  // Returns the job as it stands now that all has been sent.
  Json finish();
  // See share_documents().
  std::vector<std::string> share(const PartDigests& whole) const;
  bool is_whole_matrix(const PartDigests& whole) const;
  // Whether the job's matrix was put together from an upload that had all of the share by then.
  bool went_into(const Json& job) const;
  // These fail with conflict unless the job, which has been committed, has the share's numbers. The second
  // spares the comparison if the share went into the job, or has been found in it. With `of_cut`, the parts
  // are its slabs.
  void compare(const Json& job, const PartDigests& whole, const std::string& of_cut = {});
  void confirm(const Json& job, const PartDigests& whole);
  // The digests of the parts of that job's matrix, unless the cache has dropped them.
  std::vector<std::string> matrix_of(const Json& job);
  // Those of the run's, or none if the job has been committed. Fails with incomplete if it has gaps.
  std::vector<std::string> await_assembly();
  Result<Json> commit(const Json& submission);

 private:
  HomeChooser::Ticket ticket_for(Index part);
  Endpoint endpoint(Index number) const;
  // Without `read_again`, it holds the body until it is stored.
  void put(const Part& part, Body body, const std::function<Body()>& read_again);
  // Returns nothing if the job takes no more.
  Endpoint entrance_for(Index part, const Endpoint& home) const;
  std::optional<Json> call_while_open(const Request& request, const Endpoint& home);
  Result<Json> call_with_room(const Request& request, const Endpoint& preferred = {});

  Failover& cluster_;
  const std::string id_, path_;
  const UploadObserver& observer_;
  std::mutex observer_mutex_;
  Json plan_;
  std::shared_ptr<HomeChooser> homes_;  // by that plan
  Index bands_ = 0;                     // of the cut, if the parts of A are slabs
  std::mutex strips_mutex_;
  std::map<Index, Index> homes_of_strips_;
  std::shared_ptr<void> patience_;  // from when it is open
  std::string run_;
  Index rhs_count_ = 1;
  Index patch_rows_ = 0, patch_cols_ = 0;
  bool has_scales_ = false;
  std::map<std::pair<std::string, Index>, std::set<std::string>> stored_;
  std::set<Index> wanted_;  // of A, when last named
  bool sends_only_wanted_ = false;
  std::mutex pieces_mutex_;
  std::string piece_headers_;  // end to end
  bool stops_at_other_numbers_ = false;
  std::atomic<bool> met_other_numbers_ = false;
  // What is known of the share must outlast sending it again, since the matrix may be freed at the job's end.
  std::string finished_in_;  // the upload that had all of it before it was sealed
  std::string found_in_;     // the input that it was compared with
  std::atomic<bool> resumed_ = false, closed_ = false;
  SilentHomes silent_homes_;
  std::optional<LineSharer> sharer_;  // while parts are left
  bool has_given_way_ = false;
  std::atomic<bool> is_ending_ = false;  // the only sender waits for its last few parts
  std::atomic<Index> sent_ = 0;          // parts and pieces
};

}  // namespace farsolve::client
