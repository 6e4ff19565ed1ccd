#include "cli/session.hpp"

namespace farsolve::cli {
namespace {

// The first endpoint if it answers, so that most people look at one worker, which then asks for all of them.
client::Endpoint answering_worker(const Invocation& invocation) {
  const std::vector<client::Endpoint> endpoints = client::read_endpoints(client::config_file()).value();
  const Json health = connect(invocation)->call({"GET", "/v1/health"}, endpoints.front()).value();
  const auto found =
      std::ranges::find(endpoints, health.at("name").get<std::string>(), &client::Endpoint::name);
  return found == endpoints.end() ? endpoints.front() : *found;
}

void show_address(Invocation& invocation, bool sign_in) {
  const client::Login login = client::read_login(client::config_file()).value();
  const client::Endpoint worker = answering_worker(invocation);
  std::string address = fmt::format("{}://{}/", login.tls ? "https" : "http", worker.address);
  if (sign_in && !login.token.empty()) address += "#token=" + login.token;
  print_outcome(invocation, {{"address", address}, {"worker", worker.name}}, address + "\n");
  if (invocation.json) return;
  if (!login.token.empty()) {
    remark(sign_in ? "This link holds your token: show it to nobody.\n"
                   : "Sign in with the token of your client.toml, or add --sign-in for a link that does.\n");
  }
  if (login.tls)
    remark("Your browser warns until it trusts the cluster's authority, the `ca` of client.toml.\n");
}

}  // namespace

void add_dashboard_command(CLI::App& app, Invocation& invocation) {
  // --sign-in saves pasting the token, which was not measured. Off, since the link stays in the browser's
  // history. Turn it on at a computer that is yours alone. The dashboard's entry is journal/0280; this switch
  // has none of its own.
  const auto sign_in = std::make_shared<bool>();
  app.add_subcommand("dashboard", "Print the address of the web dashboard")
      ->callback([=, &invocation] { show_address(invocation, *sign_in); })
      ->add_flag("--sign-in", *sign_in, "Put your token in the link");
}

}  // namespace farsolve::cli
