// A worker multiplies something other than it was asked to, for a cause that no test knows. No wrong x or
// product may come of it, and the job must end rightly wherever A can be had. See job/passes/proof.hpp.
#include "core/probe.hpp"
#include "farsolve/helpers.pb.h"
#include "farsolve/patch.pb.h"
#include "job/held/held_solves.hpp"
#include "job/worker/low_rank/factors.hpp"
#include "matrix/manifest/cuts.hpp"
#include "matrix/manifest/proof_bucket.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

namespace wire = job::wire;
using simulation::CodedMatrix;

constexpr Index kOrder = 520, kStrips = 11;
constexpr std::size_t kEnvelopeSize = 17;

template <class Message>
std::optional<Message> message_in(const Packet& packet) {
  const std::uint64_t kind = message_kind<Message>();
  Message message;
  if (std::memcmp(&packet.header[1], &kind, sizeof kind) != 0 ||
      !message.ParseFromString(packet.header.substr(kEnvelopeSize)))
    return std::nullopt;
  return message;
}

template <class Message>
void rewrite(Packet& packet, const auto& change) {
  if (auto message = message_in<Message>(packet))
    change(*message), packet.header = packet.header.substr(0, kEnvelopeSize) + message->SerializeAsString();
}

// Each slab has the same entries, and so the same Sum, in another order.
codec::Cut shuffled(const codec::Cut& cut) {
  const auto reversed = [](const codec::Order& order) {
    std::vector<Index> members, sizes;
    for (Index k = 0; k < order.clusters(); ++k) {
      members.insert(members.end(), order.cluster(k).rbegin(), order.cluster(k).rend());
      sizes.push_back(std::ssize(order.cluster(k)));
    }
    return codec::Order::of(members, sizes).value();
  };
  return {cut.key(), cut.dtype(), {reversed(cut.rows()), reversed(cut.cols())}};
}

enum class Mistake { x, scales, cut, part };
enum class Use { job, transposed_job, many_loads, load_case, patch, held_solve, product, transposed_product };

class Proofs : public testing::Test {
 protected:
  Proofs() {
    std::vector<double> unused(kOrder);
    examples::make_example("dam", kOrder, 1).value()->fill(0, a.as<double>(), unused);
    for (Index k = 0; k < kOrder * kOrder; ++k)
      other_a.as<double>()[k] = a.as<double>()[k] * (k % (kOrder + 1) == 0 ? 1.25 : 1);
    options.set_method(pb::LOW_RANK), options.set_panel_width(32), options.set_keep_s(1e6);
    cluster.settings.resident_share = 0;
    cluster.beside_worker = [this](Worker& worker) {
      return workers[worker.members().self().name] = &worker, nullptr;
    };
  }

  void code() { coded.emplace(a, CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, kStrips, 5)); }

  void on(const std::string& name, const std::function<void(Worker&)>& body) {
    cluster.at(name, [&](Worker& worker) { return capture([&] { body(worker); }); }).value();
  }

  Buffer random_columns(Index count) {
    const Buffer b = Buffer::allocate(kOrder * count * kNumberBytes);
    for (double& entry : b.as<double>()) entry = std::uniform_real_distribution<>(-1, 1)(random);
    return b;
  }

  static Buffer raw_part(const Buffer& of, Index index) {
    const MatrixParts parts{kOrder};
    return of.slice(parts.first_row(index) * parts.row_size(), parts.size(index));
  }

  // Job "job" sends the matrix, and the others name it. Returns b, which is the same for a repetition.
  Buffer submit(const std::string& id, Index count = 1, const PatchIndices& patch = {}) {
    const Buffer b = loads.emplace(id, random_columns(count)).first->second;
    Submission submission{
        .job_id = id, .shape = {kOrder, count}, .options = options, .rhs_parts = {sha256(b.view())}};
    if (id != "job") submission.matrix_of = "job";
    submission.patch = patch;
    submission.shape.patch_rows = std::ssize(patch.rows),
    submission.shape.patch_cols = std::ssize(patch.cols);
    on("a1", [&](Worker& worker) {
      Uploads& uploads = worker.uploads();
      const auto part = [&](Index index, const Buffer& bytes) {
        return Part{id, submission.shape, index, sha256(bytes.view()), bytes};
      };
      uploads.create(id, submission.shape, submission.matrix_of, {}, {}, {}).value();
      uploads.put_rhs_part(part(0, b)).value();
      if (submission.shape.has_patch()) {
        for (const Buffer& bytes : change_lines(patch)) {
          uploads.put_patch_part(part(std::ssize(submission.patch_parts), bytes)).value();
          submission.patch_parts.push_back(sha256(bytes.view()));
        }
      } else if (id == "job" && coded) {
        uploads.put_cut({id, {kOrder}}, coded->cut_sha256(), coded->cut_bytes()).value();
        for (Index i = 0; i < coded->cut().slabs(); ++i)
          uploads.put_slab(at_home(part(i, coded->slab(i))), coded->cut_sha256(), coded->sum(i)).value();
        coded->name_in(submission);
      } else if (id == "job") {
        submission.matrix_parts.emplace();
        for (Index i = 0; i < MatrixParts{kOrder}.count(); ++i) {
          uploads.put_matrix_part(at_home(part(i, raw_part(a, i)))).value();
          submission.matrix_parts->push_back(sha256(raw_part(a, i).view()));
        }
      }
      bucket = bucket_of(worker, "matrix", "job");
    });
    if (id == "job") before_commit();
    on("a1", [&](Worker& worker) { worker.uploads().commit(submission).value(); });
    return b;
  }

  // Of A. Returns R and then C, each of which is one part.
  std::vector<Buffer> change_lines(const PatchIndices& patch) const {
    const auto entry = [this](Index i, Index j) -> double& { return a.as<double>()[i * kOrder + j]; };
    std::vector<double> r, c;
    for (const Index i : patch.rows) {
      for (Index j = 0; j < kOrder; ++j) r.push_back(entry(i, j) *= -3);
    }
    for (Index i = 0; i < kOrder; ++i) {
      for (const Index j : patch.cols) c.push_back(entry(i, j) *= 1.5);
    }
    std::vector<Buffer> parts;
    for (const std::vector<double>& side : {r, c}) {
      if (!side.empty())
        parts.push_back(Buffer::copy_of({reinterpret_cast<const char*>(side.data()), 8 * side.size()}));
    }
    return parts;
  }

  Part at_home(Part part) const {
    part.home = std::next(workers.begin(), part.index % std::ssize(workers))->first;
    return part;
  }

  // Componentwise, of A·x = b.
  double error_of(const Buffer& x, const Buffer& b) const {
    const Index count = b.size() / kNumberBytes / kOrder;
    double worst = x.size() == b.size() ? 0 : 1;
    for (Index place = 0; place < kOrder * count && worst < 1; ++place) {
      double rest = b.as<double>()[place], size = std::abs(rest);
      for (Index i = place / count, j = 0; j < kOrder; ++j) {
        const double term = a.as<double>()[options.transpose() ? j * kOrder + i : i * kOrder + j] *
                            x.as<double>()[j * count + place % count];
        rest -= term, size += std::abs(term);
      }
      worst = std::max(worst, std::abs(rest) / size);
    }
    return worst;
  }

  pb::Job await_end(const std::string& id) {
    pb::Job job;
    const auto has_ended = [&] {
      on("a1", [&](Worker& worker) { job = worker.table().get(id).value(); });
      return control::has_ended(job.state());
    };
    EXPECT_TRUE(world::eventually(has_ended, Seconds(300))) << job.reason();
    return job;
  }

  pb::Job expect_solved(const std::string& id, const Buffer& b) {
    const pb::Job job = await_end(id);
    EXPECT_EQ(job.state(), pb::SOLVED) << job.reason();
    if (job.state() != pb::SOLVED) return job;
    EXPECT_LE(error_of(Buffer::copy_of(cluster.result("a1", id).value()), b), 1e-12);
    return job;
  }

  // The error of a held solve, or of a product.
  Result<double> ask_host(const pb::Job& job, bool multiplies) {
    const Buffer given = random_columns(1);
    wire::SolveHeld request;
    *request.mutable_job() = job;
    request.set_rhs_count(1), request.set_rhs_sha256(sha256(given.view()));
    request.set_multiplies(multiplies), request.set_transpose(options.transpose());
    return cluster.at("b1", [&](Worker& worker) {
      return capture([&] {
        const Buffer found = Buffer::copy_of(worker.held_solves().solve(request, given).payload.view());
        return multiplies ? error_of(given, found) : error_of(found, given);
      });
    });
  }

  static store::BlockId slab_id(const std::string& bucket, const CodedMatrix& of, Index i) {
    const Buffer bytes = of.slab(i);
    return {bucket, i, matrix::StoredPart::slab(of.sum(i), bytes.size(), sha256(bytes.view())).block};
  }

  void filter(std::function<void(const Address& from, const Address& to, Packet&)> change) {
    cluster.world.links().set_filter([change](const Address& from, const Address& to, Packet& packet) {
      if (packet.header.size() >= kEnvelopeSize) change(from, to, packet);
      return true;
    });
  }

  void change_factors_of(const std::string& name, const std::function<void(job::HeldFactors&)>& change) {
    workers.at(name)->solver().inspect(
        [&](const job::HeldFactors& factors, auto) { change(const_cast<job::HeldFactors&>(factors)); });
  }

  Index passes(const std::string& path) { return probe_counts()[path] - before[path]; }
  Index disproofs() {
    Index count = 0;
    for (const auto& [path, all] : probe_counts())
      count += path.starts_with("proof.found") ? passes(path) : 0;
    return count;
  }

  const Buffer a = Buffer::allocate(kOrder * kOrder * kNumberBytes), other_a = Buffer::allocate(a.size());
  std::optional<CodedMatrix> coded;
  pb::JobOptions options;
  std::string bucket;
  std::map<std::string, Buffer> loads;  // by job
  std::function<void()> before_commit = [] {};
  std::map<std::string, Worker*> workers;
  std::mt19937_64 random{1};
  Cluster cluster{1};
  std::map<std::string, std::int64_t> before = probe_counts();
};

using Case = std::tuple<Mistake, Use, pb::Method, bool /*is coded*/>;

// The victim is the first other worker that is given parts to read. It never stops making its mistake.
class WrongReader : public Proofs, public testing::WithParamInterface<Case> {
 protected:
  void mislead(Mistake mistake) {
    for (const auto& [name, worker] : workers) {
      if (mistake != Mistake::cut) break;
      on(name, [&](Worker& w) {
        const Buffer bytes = Buffer::copy_of(shuffled(coded->cut()).encode());
        other_cut = matrix::learn_cut(w.store(), bytes, kOrder, pb::FLOAT64).coding.cut_sha256();
      });
    }
    if (mistake == Mistake::part) store_other_parts();
    filter([=, this](const Address& from, const Address& to, Packet& packet) {
      const auto change_plan = [&](auto& plan) {
        if (victim.empty() && to != from && !plan.parts().empty()) victim = to;
        if (to != victim) return;
        if (mistake == Mistake::cut)
          plan.mutable_source()->mutable_matrix()->mutable_coding()->set_cut_sha256(other_cut);
        for (wire::StoredBlock& part : *plan.mutable_parts()) change_part(part);
      };
      rewrite<wire::Prepare>(packet, change_plan), rewrite<wire::PrepareLowRank>(packet, change_plan);
      if (to != victim) return;
      rewrite<wire::ReadParts>(packet, [&](wire::ReadParts& request) {
        if (request.task() == wire::ReadParts::FIND_NEIGHBOURS ||
            request.task() == wire::ReadParts::MEASURE_ROWS)
          return;
        for (wire::StoredBlock& part : *request.mutable_parts()) change_part(part);
        if (mistake == Mistake::x) give_earlier_x(request, packet.payload);
        if (mistake == Mistake::scales) change_scales();
      });
    });
  }

  // They lie beside the matrix's own, as an abandoned upload's might.
  void store_other_parts() {
    const auto other = coded ? std::optional<CodedMatrix>({other_a, coded->cut()}) : std::nullopt;
    std::vector<Digest> digests;
    on("a1", [&](Worker& worker) {
      for (Index i = 0; i < (coded ? coded->cut().slabs() : MatrixParts{kOrder}.count()); ++i) {
        const Buffer bytes = coded ? other->slab(i) : raw_part(other_a, i);
        const store::BlockId id =
            coded ? slab_id(bucket, *other, i) : store::BlockId{bucket, i, sha256(bytes.view())};
        worker.store().put(id, bytes).value();
        digests.push_back(coded ? char(id.digest.size()) + id.digest : id.digest);
      }
    });
    other_parts = digests;
  }

 private:
  void change_part(wire::StoredBlock& part) const {
    if (!other_parts.empty()) part.set_digest(other_parts.at(part.index()));
  }

  // The first of each size is its own double, which no sum of the columns shows.
  void give_earlier_x(const wire::ReadParts& request, Buffer& x) {
    if (x.empty() || request.shared().expanded_size() > 0) return;
    const auto [earlier, is_first] = xs.emplace(x.size(), Buffer::copy_of(x.view()));
    const Index count = request.columns() > 0 ? request.columns() * kOrder : x.size() / kNumberBytes;
    for (Index k = 0; is_first && k < count; ++k) reinterpret_cast<double*>(earlier->second.data())[k] *= 2;
    std::swap(x, earlier->second);
  }

  void change_scales() {
    change_factors_of(victim, [this](job::HeldFactors& factors) {
      if (!factors.scaling || !rescaled.insert(factors.attempt.factors()).second) return;
      for (int& exponent : factors.scaling->row_exponents) ++exponent;
    });
  }

  Address victim;
  Digest other_cut;
  std::vector<Digest> other_parts;
  std::map<Bytes, Buffer> xs;
  std::set<std::uint64_t> rescaled;
};

TEST_P(WrongReader, IsFoundOutAndTheAnswerIsRight) {
  const auto [mistake, use, method, is_coded] = GetParam();
  if (is_coded) code();
  options.set_method(method), options.set_transpose(use == Use::transposed_job);
  if (use == Use::many_loads) cluster.settings.batch_bytes = 3 * kOrder * kNumberBytes;
  cluster.run([&, mistake = mistake, use = use] {
    if (use == Use::job || use == Use::transposed_job || use == Use::many_loads) {
      before_commit = [&] { mislead(mistake); };
      const Buffer b = submit("job", use == Use::many_loads ? 12 : 1);
      if (mistake == Mistake::part) sleep_for(Seconds(2)), store_other_parts();  // the commit has erased them
      expect_solved("job", b);
      return;
    }
    const pb::Job job = expect_solved("job", submit("job"));
    mislead(mistake);
    options.set_transpose(use == Use::transposed_product);
    if (use == Use::load_case || use == Use::patch) {
      expect_solved("case", submit("case", 1, use == Use::patch ? PatchIndices{{17}, {}} : PatchIndices()));
    } else {
      const Result<double> error = ask_host(job, use != Use::held_solve);
      ASSERT_TRUE(error) << error.error().message;
      EXPECT_LE(error.value(), 1e-12);
    }
  });
  constexpr std::array kFound{"another x", "other scales", "another order of A", "other entries of A"};
  EXPECT_GT(passes(fmt::format("proof.found {}", kFound[int(mistake)])), 0);
}

std::vector<Case> all_cases() {
  std::vector<Case> cases;
  for (const Mistake mistake : {Mistake::x, Mistake::scales, Mistake::cut, Mistake::part}) {
    for (int k = 0; k <= int(Use::transposed_product); ++k) {
      const auto use = Use(k);
      // These products bring their scales along, or share them anew.
      if (mistake == Mistake::scales &&
          (use == Use::transposed_job || use == Use::transposed_product || use == Use::patch))
        continue;
      for (const pb::Method method : {pb::DENSE, pb::LOW_RANK}) {
        if (use == Use::many_loads && method == pb::DENSE) continue;
        cases.emplace_back(mistake, use, method, true);
        if (mistake != Mistake::cut) cases.emplace_back(mistake, use, method, false);
      }
    }
  }
  return cases;
}

std::string name_of(const testing::TestParamInfo<Case>& info) {
  const auto [mistake, use, method, is_coded] = info.param;
  constexpr std::array kMistakes{"EarlierX", "OtherScales", "OtherCut", "OtherPart"};
  constexpr std::array kUses{"Job",   "TransposedJob", "ManyLoads", "LoadCase",
                             "Patch", "HeldSolve",     "Product",   "TransposedProduct"};
  return fmt::format("{}_{}_{}_{}", kMistakes[int(mistake)], kUses[int(use)], pb::Method_Name(method),
                     is_coded ? "Coded" : "Raw");
}

INSTANTIATE_TEST_SUITE_P(Proofs, WrongReader, testing::ValuesIn(all_cases()), name_of);

// The root's entries are right, and a patch's are not. Either one reader takes another patch of the same
// lines for it, or every holder sends entries of the wrong rows.
class WrongPatch
    : public Proofs,
      public testing::WithParamInterface<std::tuple<bool /*by holders*/, Use, pb::Method, bool>> {
 protected:
  void mislead(bool by_holders, const pb::MatrixPatch& other) {
    filter([=, this](const Address& from, const Address& to, Packet& packet) {
      if (by_holders) {
        return rewrite<pb::ReadPatchPart>(packet, [](pb::ReadPatchPart& request) {
          for (int k = 0; k < request.rows_size(); ++k) request.set_rows(k, k);
        });
      }
      const auto change_plan = [&](auto& plan) {
        if (victim.empty() && to != from && !plan.parts().empty()) victim = to;
        pb::StoredMatrix& matrix = *plan.mutable_source()->mutable_matrix();
        if (to == victim && matrix.has_patched()) *matrix.mutable_patched()->mutable_patches(0) = other;
      };
      rewrite<wire::Prepare>(packet, change_plan), rewrite<wire::PrepareLowRank>(packet, change_plan);
    });
  }

  Address victim;
};

TEST_P(WrongPatch, IsFoundOutAndTheAnswerIsRight) {
  const auto [by_holders, use, method, is_coded] = GetParam();
  if (is_coded) code();
  options.set_method(method);
  PatchIndices lines{{17, 3, 400}, {}};
  for (Index j = 0; j < kOrder; j += 3) lines.cols.push_back(j);
  ASSERT_GT(std::ssize(lines.cols) * kOrder * kNumberBytes, store::kSmallBlock);
  cluster.run([&, by_holders = by_holders, use = use] {
    expect_solved("job", submit("job"));
    const pb::MatrixPatch other =
        expect_solved("other", submit("other", 1, lines)).matrix().patched().patches(0);
    ASSERT_EQ(disproofs(), 0);
    if (use == Use::patch || use == Use::transposed_job) {
      options.set_transpose(use == Use::transposed_job);
      mislead(by_holders, other);
      expect_solved("case", submit("case", 1, lines));
      return;
    }
    const pb::Job job = expect_solved("case", submit("case", 1, lines));
    mislead(by_holders, other);
    const Result<double> error = ask_host(job, use == Use::product);
    EXPECT_LE(error ? error.value() : 0, 1e-12);
    if (!error) expect_solved("again", submit("again", 1, lines));  // as its client would
  });
  EXPECT_GT(passes("proof.found other entries of A"), 0);
  EXPECT_GT(passes("patch.tallied_by_holder"), 0);
  EXPECT_EQ(passes("proof.convicted_matrix"), 0);
}

INSTANTIATE_TEST_SUITE_P(Proofs, WrongPatch,
                         testing::Combine(testing::Bool(),
                                          testing::Values(Use::patch, Use::transposed_job, Use::held_solve,
                                                          Use::product),
                                          testing::Values(pb::DENSE, pb::LOW_RANK), testing::Bool()));

TEST_F(Proofs, MeasureTheNormOfAWhateverTheWorkersRemember) {
  options.set_method(pb::DENSE);
  cluster.run([&] {
    const double honest = expect_solved("job", submit("job")).accuracy().backward_error();
    sleep_for(Seconds(5));
    for (const auto& [name, worker] : workers) {
      change_factors_of(name, [](job::HeldFactors& factors) {
        if (factors.scaling) factors.scaling->norm_inf_exponent += 40;
      });
    }
    const pb::Job job = expect_solved("case", submit("case"));
    EXPECT_TRUE(job.attempts(0).reused_factors());
    EXPECT_NEAR(std::log10(job.accuracy().backward_error()), std::log10(honest), 2);
  });
}

class FalseMatrix : public Proofs {
 protected:
  // As an earlier release could store it: each slab has its own Sum, but only by another cut.
  void store_mixture(bool keeps_sound_slabs) {
    const CodedMatrix other(a, shuffled(coded->cut()));
    ASSERT_EQ(other.sum(0), coded->sum(0));
    on("a1", [&](Worker& worker) {
      for (Index i = 0; i < coded->cut().slabs(); ++i) {
        worker.store().put(slab_id(bucket, other, i), other.slab(i)).value();
        if (!keeps_sound_slabs) worker.store().erase(slab_id(bucket, *coded, i));
      }
    });
    sleep_for(Seconds(5));
  }

  Index stored_blocks() {
    return std::ssize(cluster.at("a1", [&](Worker& w) { return w.store().inventory(bucket); }).value());
  }

  void expect_a_load_case_to_wait_for_a_and_end_rightly() {
    const Index blocks = stored_blocks();
    const Buffer b = submit("case");
    pb::Job job;
    const auto has_stopped = [&] {
      on("a1", [&](Worker& worker) { job = worker.table().get("case").value(); });
      return control::has_ended(job.state()) || control::is_paused(job);
    };
    ASSERT_TRUE(world::eventually(has_stopped, Seconds(300)));
    sleep_for(Seconds(60)), has_stopped();
    ASSERT_TRUE(control::is_paused(job) && job.pause().cause() == pb::Pause::MISSING_INPUT) << job.reason();
    EXPECT_NE(job.reason().find("do not trust earlier answers"), std::string::npos) << job.reason();
    EXPECT_EQ(stored_blocks(), blocks);  // nothing is destroyed
    const bool transposed = options.transpose();
    options.set_transpose(false), submit("job"), options.set_transpose(transposed);
    expect_solved("case", b);
    EXPECT_TRUE(world::eventually([&] { return stored_blocks() == blocks; }));
  }
};

TEST_F(FalseMatrix, NeedsNoSenderIfItsSlabsAreStoredInASoundCodingToo) {
  code();
  cluster.run([&] {
    expect_solved("job", submit("job"));
    store_mixture(/*keeps_sound_slabs=*/true);
    expect_solved("case", submit("case"));
  });
  EXPECT_GT(disproofs(), 0);
  EXPECT_EQ(passes("solve.paused_for_input"), 0);
}

TEST_F(FalseMatrix, IsAskedForAgainIfARawPartWasSpoiltBeforeItsChecksumWasTaken) {
  cluster.run([&] {
    expect_solved("job", submit("job"));
    on("a1", [&](Worker& worker) {
      const store::BlockId block{bucket, 1, sha256(raw_part(a, 1).view())};
      worker.store().erase(block), sleep_for(Seconds(5));
      worker.store().put(block, raw_part(other_a, 1)).value();
    });
    expect_a_load_case_to_wait_for_a_and_end_rightly();
  });
  EXPECT_EQ(passes("proof.block_set_aside"), 1);
}

TEST_F(FalseMatrix, OfAnEarlierReleaseGetsItsProofOnceItHasBeenSentAgain) {
  code();
  cluster.run([&] {
    const std::string proof = matrix::proof_bucket(expect_solved("job", submit("job")).matrix());
    const auto blocks_of_proof = [&] {
      return cluster.at("a1", [&](Worker& w) { return w.store().inventory(proof); }).value();
    };
    store_mixture(/*keeps_sound_slabs=*/false);
    for (const store::Holding& block : blocks_of_proof())
      on("a1", [&](Worker& worker) { worker.store().erase(block.id); });
    sleep_for(Seconds(700));
    ASSERT_TRUE(blocks_of_proof().empty());
    expect_a_load_case_to_wait_for_a_and_end_rightly();
    EXPECT_TRUE(world::eventually([&] { return blocks_of_proof().size() == 2; }, Seconds(700)));
  });
}

class Mixture : public FalseMatrix,
                public testing::WithParamInterface<std::tuple<pb::Method, bool, double>> {};

TEST_P(Mixture, OfTwoCutsGivesNoAnswerUntilItIsSentAgain) {
  code();
  const auto [method, transposed, resident_share] = GetParam();
  options.set_method(method), cluster.settings.resident_share = resident_share;
  cluster.run([&, transposed = transposed] {
    const pb::Job job = expect_solved("job", submit("job"));
    store_mixture(/*keeps_sound_slabs=*/false);
    options.set_transpose(transposed);
    EXPECT_FALSE(ask_host(job, /*multiplies=*/true));
    EXPECT_FALSE(ask_host(job, /*multiplies=*/false));
    expect_a_load_case_to_wait_for_a_and_end_rightly();
  });
  EXPECT_EQ(passes("proof.refused_resident") > 0, resident_share > 0);
  EXPECT_EQ(passes("proof.block_set_aside"), coded->cut().slabs());
}

INSTANTIATE_TEST_SUITE_P(Proofs, Mixture,
                         testing::Combine(testing::Values(pb::DENSE, pb::LOW_RANK), testing::Bool(),
                                          testing::Values(0, 0.25)));

TEST_F(Proofs, AreNotAskedOfWorkersOfAnEarlierRelease) {
  code();
  std::set<std::string> calls;
  cluster.run([&] {
    filter([&](const Address& from, const Address& to, Packet& packet) {
      const std::string call = packet.header.substr(kEnvelopeSize - 8, 8);
      if (const auto request = message_in<wire::ReadParts>(packet); request && to.ends_with('2')) {
        EXPECT_LE(request->task(), wire::ReadParts::MULTIPLY_ADJOINT_NEAR);
        calls.insert(from + call);
      } else if (from.ends_with('2') && calls.erase(to + call) > 0) {
        packet.header.resize(kEnvelopeSize);
      }
    });
    expect_solved("job", submit("job"));
    options.set_transpose(true);
    expect_solved("case", submit("case"));
  });
  EXPECT_GT(passes("proof.believed_earlier_release"), 0);
  EXPECT_EQ(disproofs(), 0);
}

// It was away while the job found the same tiling again, in other scales.
TEST_F(Proofs, AreNotNeededToStopAWorkerWithAnEarlierAnalysis) {
  using namespace job::low_rank;
  code();
  cluster.run([&] {
    const pb::Job job = expect_solved("job", submit("job"));
    sleep_for(Seconds(5));
    for (const std::string away : {"b2", "c2"}) {
      change_factors_of(away, [](job::HeldFactors& held) {
        auto& factors = dynamic_cast<Factors&>(held);
        Analysis earlier = *factors.analysis;
        for (int& exponent : earlier.scaling.row_exponents) ++exponent;
        const Buffer encoded = encode_analysis(earlier);
        factors.adopt(encoded, earlier, factors.origin, name_of_analysis(encoded));
      });
    }
    before = probe_counts();
    EXPECT_LE(ask_host(job, /*multiplies=*/true).value(), 1e-12);
    EXPECT_TRUE(expect_solved("case", submit("case")).attempts(0).reused_factors());
  });
  EXPECT_EQ(passes("low_rank.dropped_analysis_of_same_tiling"), 2);
  EXPECT_EQ(disproofs(), 0);
}

}  // namespace
}  // namespace farsolve::node
