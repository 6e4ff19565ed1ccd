#include "job/worker/session_requests.hpp"

#include "job/protocol/checks.hpp"
#include "job/protocol/hold_points.hpp"
#include "job/protocol/pace_trial.hpp"
#include "job/protocol/packed_products.hpp"
#include "job/worker/dense/dense_session.hpp"
#include "job/worker/low_rank/session.hpp"

namespace farsolve::job {

// Long enough for the coordinator to open a connection.
constexpr Index kLooksForFence = 40;
constexpr Seconds kBetweenLooksForFence{0.025};

class SessionRequests::Handlers {
 public:
  Handlers(const Services& services, const JobEntries& job_entries)
      : services_(services), job_entries_(job_entries) {
    serve_session();
    serve_low_rank();
    serve_parts();
    serve_compression();
    serve_rounds();
    serve_refinement();
    listen();
  }

 private:
  template <class Request, class Reply, class Handler>
  void serve(Handler handler) {
    registrations_.push_back(services_.rpc.serve<Request, Reply>(handler));
  }

  // For requests that belong to a session of some kind, and end with it.
  template <class Request, class Reply, class Session = DenseSession, class Handler>
  void serve_in_session(Handler handler) {
    serve<Request, Reply>([this, handler](const Request& request, Buffer payload) {
      if constexpr (!std::is_same_v<Request, wire::Poll>) await_plan(epoch_of(request));
      const auto job_entry = working_in(epoch_of(request));
      if (!job_entry) throw Failure(error(Code::fenced, "{} is not in epoch {}", name(), epoch_of(request)));
      auto* const session = dynamic_cast<Session*>(job_entry->session.get());
      validate(session != nullptr, "a request fits the attempt's method");
      job_entry->heard = now();
      With<Reply> reply;
      const double start_s = job_entry->timeline.clock_s();
      session->run([&] { reply = handler(*session, request, payload); });
      if (const auto name = span_name(request); !name.empty())
        job_entry->timeline.add(wire::Span::REQUESTS, name, 0, start_s);
      return reply;
    });
  }

  static Epoch epoch_of(const wire::Contribute& request) { return request.solve().epoch(); }
  static Epoch epoch_of(const wire::ReadParts& request) { return request.shared().epoch(); }
  static Epoch epoch_of(const wire::AdoptAnalysis& request) { return request.shared().epoch(); }
  static Epoch epoch_of(const auto& request) { return request.epoch(); }
  static std::string span_name(const wire::InputPass& pass) {
    return std::array{"equilibration and load", "load", "", "scale columns", "", "equilibration",
                      "equilibration",          "",     ""}[pass.task()];
  }
  static std::string span_name(const wire::ReadParts& pass) {
    if (pass.task() == wire::ReadParts::MEASURE_ROWS) return "equilibration";
    return pass.task() == wire::ReadParts::FIND_NEIGHBOURS ? "find neighbours" : "residual";
  }
  static std::string span_name(const wire::MakeStrip& request) {
    return request.has_twin() ? "" : "compress";
  }
  static std::string span_name(const wire::FindScales&) { return "equilibration"; }
  static std::string span_name(const wire::GetScales& request) {
    return request.shares().empty() ? "" : "add up scales";
  }
  static std::string span_name(const wire::SurveyModel&) { return "find neighbours"; }
  static std::string span_name(const wire::SumPatches&) { return "add up patches"; }
  static std::string span_name(const wire::GatherPatch&) { return "gather a patch"; }
  static std::string span_name(const wire::FillPatch&) { return "fill a patch"; }
  static std::string span_name(const wire::MultiplyPatch&) { return "multiply by a patch"; }
  static std::string span_name(const wire::SweepSlab&) { return "triangular solves"; }
  static std::string span_name(const wire::SweepGroups&) { return "triangular solves"; }
  static std::string span_name(const wire::SaveGroup&) { return "save a group's factors"; }
  static std::string span_name(const wire::RefineBatch&) { return "refine a batch"; }
  static std::string span_name(const wire::SavePanel&) { return "save a panel"; }
  static std::string span_name(const wire::GatherSlab&) { return "gather a slab"; }
  static std::string span_name(const wire::Substitute&) { return "triangular solves"; }
  static std::string span_name(const auto&) { return {}; }
  const std::string& name() const { return services_.directory.self().name; }

  std::shared_ptr<JobEntry> working_in(Epoch epoch) const {
    for (const auto& [job_id, job_entry] : job_entries_) {
      if (job_entry->session && job_entry->session->epoch() == epoch) return job_entry;
    }
    return nullptr;
  }

  // Peers that had their plans sooner may be asking already. After a pause, even the fence may lie unread.
  void await_plan(Epoch epoch) {
    const auto is_in_it = [epoch](const auto& entry) { return entry.second->epoch == epoch; };
    for (Index look = 0; look < kLooksForFence && std::ranges::none_of(job_entries_, is_in_it); ++look)
      sleep_for(kBetweenLooksForFence);
    for (const auto& [job_id, entry] : job_entries_) {
      if (entry->epoch != epoch || entry->ended || entry->planned == epoch) continue;
      const std::shared_ptr<JobEntry> job_entry = entry;
      job_entry->entered.wait_for(kOrphaned,
                                  [&] { return job_entry->epoch != epoch || job_entry->planned == epoch; });
      return;
    }
  }

  DenseSession* dense_session_in(Epoch epoch) const {
    const auto job_entry = working_in(epoch);
    return job_entry ? dynamic_cast<DenseSession*>(job_entry->session.get()) : nullptr;
  }

  void serve_session() {
    using Done = With<wire::Done>;
    serve_in_session<wire::InputPass, wire::InputRead, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer& payload) {
          return session.input().pass(request, payload);
        });
    serve_in_session<wire::ReadParts, wire::PartsRead, EpochSession>(
        [this](EpochSession& session, const auto& request, const Buffer& x) {
          if (summation_of(request)) session.await_scaling();
          const With<wire::PartsRead> reply = session.input().read_parts(request, x);
          if (request.task() == wire::ReadParts::MULTIPLY && request.shared().root() != session.self())
            wait_while_held(session.job_id(), "reading", services_.directory.self().name);
          return reply;
        });
    serve_in_session<wire::GetChunk, wire::Done, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer&) {
          return Done{{}, session.input().broadcast().chunk(request)};
        });
    serve_in_session<wire::FetchSums, wire::SumsShape, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer&) {
          return session.input().adjoint_sums().serve(request);
        });
    serve_in_session<wire::PartRows, wire::Done>(
        [](DenseSession& session, const auto& rows, const Buffer& payload) {
          session.loader().receive(rows, payload);
          return Done{};
        });
    serve_in_session<wire::Start, wire::Done>([](DenseSession& session, const auto& start, const Buffer&) {
      session.start(start);
      return Done{};
    });
    serve_in_session<wire::Poll, wire::PollReply, EpochSession>(
        [](EpochSession& session, const auto& poll, const Buffer&) { return With{session.poll(poll)}; });
    serve_in_session<wire::GatherSlab, wire::Growth>(
        [](DenseSession& session, const auto& request, const Buffer&) {
          return With{encode(session.gather(request.slab()))};
        });
    serve_in_session<wire::GetPatch, wire::Patch>(
        [](DenseSession& session, const auto& request, const Buffer&) { return session.patch(request); });
    serve_in_session<wire::Substitute, wire::Done>(
        [](DenseSession& session, const auto& request, const Buffer& b) {
          session.bands().substitute(request, b);
          return Done{};
        });
    serve_in_session<wire::Contribute, wire::Done>(
        [](DenseSession& session, const auto& request, const Buffer& sums) {
          return Done{{}, session.bands().contribute(request, sums)};
        });
    serve_in_session<wire::GetSign, wire::Sign, EpochSession>(
        [](EpochSession& session, const auto& request, const Buffer&) {
          wire::Sign sign;
          sign.set_is_negative(is_negative(session, request));
          return With{sign};
        });
  }

  static bool is_negative(EpochSession& session, const wire::GetSign& request) {
    auto* const holder = dynamic_cast<low_rank::Session*>(&session);
    if (!holder) return dynamic_cast<DenseSession&>(session).bands().is_negative(request.number());
    return request.of_shelf() ? holder->shelves().is_negative(request)
                              : holder->member().is_negative(request);
  }

  void serve_low_rank() {
    using Done = With<wire::Done>;
    using low_rank::Session;
    serve_in_session<wire::GetAnalysis, wire::Done, Session>(
        [](Session& session, const auto&, const Buffer&) {
          return Done{{}, session.analysis()};
        });
    serve_in_session<wire::StartTeam, wire::Done, Session>(
        [](Session& session, const auto& plan, const Buffer&) {
          session.start(plan);
          return Done{};
        });
    serve_in_session<wire::GetPanel, wire::PanelSize, Session>(
        [](Session& session, const auto& request, const Buffer&) { return session.member().serve(request); });
    serve_in_session<wire::SavePanel, wire::SavedPanel, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.save(request.step())};
        });
    serve_in_session<wire::SweepSlab, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer& y) {
          return Done{{}, session.member().sweep(request, y)};
        });
  }

  // For low-rank requests whose reply is only its payload.
  template <class Request>
  void serve_bytes(const auto& handler) {
    serve_in_session<Request, wire::Done, low_rank::Session>(
        [handler](low_rank::Session& session, const Request& request, const Buffer& payload) {
          return With<wire::Done>{{}, handler(session, request, payload)};
        });
  }

  void serve_parts() {
    using low_rank::Session;
    serve<wire::AwaitParts, wire::AwaitParts>([this](const auto& request, Buffer) {
      return With{low_rank::await_parts(services_.store, request)};
    });
    serve_bytes<wire::PostParts>([](Session& session, const auto& request, const Buffer&) {
      return session.part_board().post(request), Buffer();
    });
    serve_in_session<wire::FindPart, wire::StoredBlock, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.part_board().find(request.part())};
        });
    serve_bytes<wire::FindScales>([](Session& session, const auto& request, const Buffer&) {
      return session.scale_sums().find(request), Buffer();
    });
    serve_bytes<wire::GetScales>([](Session& session, const auto& request, const Buffer&) {
      return session.scale_sums().serve(request);
    });
  }

  void serve_compression() {
    using low_rank::Session;
    serve_bytes<wire::AdoptAnalysis>([](Session& session, const auto& request, const Buffer& analysis) {
      return session.adopt(request, analysis), Buffer();
    });
    serve_bytes<wire::SurveyModel>([](Session& session, const auto& request, const Buffer& payload) {
      return session.compressor().model().survey(request, payload);
    });
    serve_in_session<wire::ReadRuns, wire::RunsRead, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          With<wire::RunsRead> reply{{}, session.compressor().read(request)};
          reply.message.set_is_terse(request.is_terse());
          return reply;
        });
    serve_in_session<wire::MakeStrip, wire::MadeStrip, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With{session.compressor().make(request)};
        });
    serve_in_session<wire::CopyStrip, wire::MadeStrip, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return session.compressor().copy(request);
        });
    serve_in_session<wire::SaveStrip, pb::Blob, Session>(
        [](Session& session, const auto& request, const Buffer&) { return With{session.save(request)}; });
    serve_bytes<wire::GetStripTiles>([](Session& session, const auto& request, const Buffer&) {
      return session.compressor().tiles(request);
    });
    serve_bytes<wire::GetFineTiles>(
        [](Session& session, const auto& request, const Buffer&) { return session.fine_tiles(request); });
    serve_bytes<wire::GatherPatch>([](Session& session, const auto& request, const Buffer&) {
      return session.patches().gather(request), Buffer();
    });
    serve_bytes<wire::FillPatch>(
        [](Session& session, const auto& request, const Buffer&) { return session.fill(request), Buffer(); });
    serve_bytes<wire::KeepSlice>([](Session& session, const auto& request, const Buffer& x) {
      return session.relay().keep(request, x), Buffer();
    });
    serve_bytes<wire::GetSlice>([](Session& session, const auto& request, const Buffer&) {
      return session.relay().slice(request.slice());
    });
    serve_bytes<wire::MultiplyPatch>([](Session& session, const auto& request, const Buffer&) {
      return session.patches().multiply(request);
    });
    serve_bytes<wire::SumPatches>(
        [](Session& session, const auto& request, const Buffer&) { return session.sum(request); });
  }

  void serve_rounds() {
    using low_rank::Session;
    serve_bytes<wire::GetLinks>([](Session& session, const auto&, const Buffer&) { return session.links(); });
    serve_bytes<wire::StartRounds>(
        [](Session& session, const auto& start, const Buffer&) { return session.start(start), Buffer(); });
    serve_bytes<wire::AddLink>([](Session& session, const auto& request, const Buffer& link) {
      return session.host().add_link(request.number(), link), Buffer();
    });
    serve_bytes<wire::GetLink>([](Session& session, const auto& request, const Buffer&) {
      return session.host().link(request.number());
    });
    serve_bytes<wire::GetResults>(
        [](Session& session, const auto& request, const Buffer&) { return session.host().serve(request); });
    serve_bytes<wire::GetGroup>([](Session& session, const auto& request, const Buffer&) {
      return session.group_factors(request.group());
    });
    serve_bytes<wire::SweepGroups>([](Session& session, const auto& request, const Buffer& rows) {
      return request.rhs_count() == 0 ? session.shelves().footprints(request)
                                      : session.shelves().sweep(request, rows);
    });
    serve_in_session<wire::SaveGroup, pb::Blob, Session>(
        [](Session& session, const auto& request, const Buffer&) { return With{session.save(request)}; });
  }

  void serve_refinement() {
    using low_rank::Session;
    serve_in_session<wire::RefineBatch, wire::RefinedBatch, Session>(
        [](Session& session, const auto& request, const Buffer& b) {
          return encode(session.refine(request, b));
        });
    using Done = With<wire::Done>;
    serve_in_session<wire::GetRhsColumns, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return Done{{}, session.batches().serve(request)};
        });
    serve_in_session<wire::GetSolvedRows, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return Done{{}, session.batches().serve(request)};
        });
    serve_in_session<wire::StoreResultBlock, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer& rows) {
          return Done{{}, Buffer::copy_of(session.batches().store(request, rows))};
        });
    serve_in_session<wire::SolveColumns, wire::Numbers, Session>(
        [](Session& session, const auto& request, const Buffer& loads) {
          return session.solve(request, loads);
        });
    serve_in_session<wire::TryPace, wire::TriedPace, Session>([this](Session&, const auto&, const Buffer&) {
      return With{try_pace(std::min(services_.settings.batch_bytes, Settings().batch_bytes))};
    });
    serve_in_session<wire::Convene, wire::Convened, Session>(
        [](Session& session, const auto& request, const Buffer& parts) {
          return With{session.convene(request, parts)};
        });
    serve_in_session<wire::Certify, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          session.lane(request.lane()).certify(certificate_in(request.certificate()));
          return Done{};
        });
    serve_in_session<wire::GetIterates, wire::Done, Session>(
        [](Session& session, const auto& request, const Buffer&) {
          return With<wire::Done>{{}, session.iterates(decode(request.rhs_range()))};
        });
    registrations_.push_back(services_.rpc.listen<wire::KeepIterates>(
        [this](const Address&, const wire::KeepIterates& message, Buffer iterates) {
          const auto job_entry = working_in(message.epoch());
          if (auto* const session = job_entry ? dynamic_cast<Session*>(job_entry->session.get()) : nullptr)
            session->keep_iterates(decode(message.rhs_range()), std::move(iterates));
        }));
  }

  template <class Message>
  void listen_as_reader(void (*take)(InputReader&, const Message&, const Buffer&)) {
    registrations_.push_back(
        services_.rpc.listen<Message>([this, take](const Address&, const Message& message, Buffer payload) {
          if (const auto job_entry = working_in(message.epoch()))
            std::ignore = capture([&] { take(job_entry->session->input(), message, payload); });
        }));
  }

  void listen() {
    listen_as_reader<wire::ExpectParts>([](InputReader& input, const auto& message, const Buffer&) {
      input.expect(decode(message.parts()));
    });
    listen_as_reader<wire::StripShare>(
        [](InputReader& input, const auto& message, const Buffer& sums) { input.take_share(message, sums); });
    listen_as_reader<wire::EndPass>([](InputReader& input, const auto& message, const Buffer&) {
      input.adjoint_sums().end(message.shared()), input.broadcast().end(message.shared());
    });
    Rpc& rpc = services_.rpc;
    registrations_.push_back(
        rpc.listen<wire::Wants>([this](const Address&, const wire::Wants& wants, Buffer) {
          if (DenseSession* const session = dense_session_in(wants.epoch()))
            session->driver().on_wants(wants);
        }));
    registrations_.push_back(
        rpc.listen<wire::Piece>([this](const Address&, const wire::Piece& piece, Buffer bytes) {
          DenseSession* const session = dense_session_in(piece.epoch());
          if (!session) return probe("solve.ignored_piece_of_other_epoch");
          session->driver().on_piece(piece, bytes);
        }));
    registrations_.push_back(rpc.on_loss([this](const Address& peer) {
      for (const auto& [job_id, job_entry] : job_entries_) {
        if (job_entry->session) job_entry->session->on_loss(peer);
      }
    }));
  }

  const Services& services_;
  const JobEntries& job_entries_;
  std::vector<Rpc::Registration> registrations_;
};

SessionRequests::SessionRequests(const Services& services, const JobEntries& job_entries)
    : handlers_(std::make_unique<Handlers>(services, job_entries)) {}
SessionRequests::~SessionRequests() = default;

}  // namespace farsolve::job
