#include "node/http/http_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <ranges>
#include <vector>

#include "runtime/linux/net/socket.h"

namespace ridgeway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxConnectionCount = 32;
constexpr size_t kHandlerThreadCount = 2;
constexpr uint32_t kMaxHeaderBytes = 32 << 10;
constexpr uint64_t kMaxBodyBytes = 4096;
// A response of up to this size, such as that of /health, displaces no other.
constexpr size_t kSmallResponseBytes = 4096;
constexpr std::chrono::seconds kConnectionTimeout(30);

// No inline script or style and no other origin, so even markup in a name could run nothing.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "frame-ancestors 'none'";

// Serves one request. Its pending operation owns it.
struct Connection {
  explicit Connection(tcp::socket socket) : stream(std::move(socket)) {
    stream.expires_after(kConnectionTimeout);
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
  }

  boost::beast::tcp_stream stream;
  Address client;
  boost::beast::flat_buffer buffer{2 * size_t{kMaxHeaderBytes}};
  http::request_parser<http::string_body> parser;
  http::response<http::string_body> response;
  enum class Stage : uint8_t {
    kReading,
    kWriting,
    kHandling
  } stage = Stage::kReading;  // In eviction order.
};

HttpResponse CallHandler(const HttpServer::Handler& handler, const Connection& connection) {
  const auto& request = connection.parser.get();
  if (request.method() != http::verb::get) return {405, "only GET is supported\n"};
  const std::string_view target = request.target();
  const std::string_view path = target.substr(0, target.find('?'));
  return handler({.path = path,
                  .query = target.substr(std::min(path.size() + 1, target.size())),
                  .host = request[http::field::host],
                  .client = connection.client,
                  .authorization = request[http::field::authorization]});
}

void SetResponse(HttpResponse content, http::response<http::string_body>& response) {
  response.result(content.status_code);
  response.set(http::field::content_type, content.content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  response.set("Content-Security-Policy", kContentSecurityPolicy);
  response.keep_alive(false);
  response.body() = std::move(content.body);
  response.prepare_payload();
}

}  // namespace

// One thread does all socket I/O without blocking, so a slow or idle client occupies no thread.
class HttpServer::Listener {
 public:
  // Throws boost::system::system_error if it cannot listen on `address`.
  Listener(const Address& address, uint64_t max_response_bytes, Handler handler)
      : handler_(std::move(handler)), max_response_bytes_(max_response_bytes) {
    const asio::ip::address_v6 ip(address.ip);
    const tcp::endpoint endpoint(
        address.IsIpv4() ? asio::ip::address(make_address_v4(asio::ip::v4_mapped, ip)) : ip,
        address.port);
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    if (!address.IsIpv4()) acceptor_.set_option(asio::ip::v6_only(false));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    port_ = acceptor_.local_endpoint().port();
    asio::post(io_thread_, [this] { AcceptConnection(); });
  }

  ~Listener() {
    io_thread_.stop();
    io_thread_.join();
  }

  uint16_t port() const { return port_; }
  uint64_t response_bytes() const { return response_bytes_; }

 private:
  void AcceptConnection() {
    acceptor_.async_accept(client_endpoint_, [this](error_code error, tcp::socket socket) {
      if (error) {  // Such as EMFILE, which would recur at once.
        retry_timer_.expires_after(std::chrono::milliseconds(100));
        return retry_timer_.async_wait([this](error_code) { AcceptConnection(); });
      }
      if (ReserveConnection()) ReadRequest(std::make_shared<Connection>(std::move(socket)));
      AcceptConnection();
    });
  }

  // At kMaxConnectionCount, closes the oldest connection that waits for its client. Returns false
  // if all of them wait for the handler.
  bool ReserveConnection() {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() < kMaxConnectionCount) return true;
    const auto oldest = std::ranges::min_element(
        connections_, {}, [](const auto& connection) { return connection.lock()->stage; });
    if (oldest->lock()->stage == Connection::Stage::kHandling) return false;
    oldest->lock()->stream.close();
    connections_.erase(oldest);
    return true;
  }

  void ReadRequest(const std::shared_ptr<Connection>& connection) {
    connections_.push_back(connection);
    connection->client =
        SocketAddress::FromSockaddr(*client_endpoint_.data(), client_endpoint_.size()).ToAddress();
    http::async_read(connection->stream, connection->buffer, connection->parser,
                     [this, connection](error_code error, size_t /*size_bytes*/) {
                       if (!connection->stream.socket().is_open()) return;
                       if (!error) return HandleRequest(connection);
                       WriteResponse(connection, {400, "bad request: " + error.message() + "\n"});
                     });
  }

  void HandleRequest(std::shared_ptr<Connection> connection) {
    connection->stage = Connection::Stage::kHandling;
    asio::post(handler_threads_, [this, connection = std::move(connection)]() mutable {
      HttpResponse content = CallHandler(handler_, *connection);
      asio::post(io_thread_, [this, connection = std::move(connection),
                              content = std::move(content)]() mutable {
        WriteResponse(connection, std::move(content));
      });
    });
  }

  // Closes the oldest connections that are writing, until `byte_count` more would fit.
  void ReserveResponseBytes(uint64_t byte_count) {
    if (byte_count <= kSmallResponseBytes) return;
    for (const std::weak_ptr<Connection>& weak_connection : connections_ | std::views::reverse) {
      const std::shared_ptr<Connection> connection = weak_connection.lock();
      if (!connection || connection->stage != Connection::Stage::kWriting) continue;
      byte_count += connection->response.body().size();
      if (byte_count > max_response_bytes_) connection->stream.close();
    }
  }

  void WriteResponse(const std::shared_ptr<Connection>& connection, HttpResponse content) {
    const size_t body_bytes = content.body.size();
    ReserveResponseBytes(body_bytes);
    response_bytes_ += body_bytes;
    connection->stage = Connection::Stage::kWriting;
    SetResponse(std::move(content), connection->response);
    http::async_write(
        connection->stream, connection->response,
        [this, connection, body_bytes](error_code, size_t) { response_bytes_ -= body_bytes; });
  }

  const Handler handler_;
  const uint64_t max_response_bytes_;
  std::atomic<uint64_t> response_bytes_ = 0;
  uint16_t port_ = 0;
  asio::thread_pool io_thread_{1};
  asio::thread_pool handler_threads_{kHandlerThreadCount};
  tcp::acceptor acceptor_{io_thread_};
  tcp::endpoint client_endpoint_;
  asio::steady_timer retry_timer_{io_thread_};
  std::vector<std::weak_ptr<Connection>> connections_;  // Oldest first.
};

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const Address& address,
                                                      uint64_t max_response_bytes,
                                                      Handler handler) {
  try {
    return std::unique_ptr<HttpServer>(
        new HttpServer(address, max_response_bytes, std::move(handler)));
  } catch (const boost::system::system_error& error) {
    return Status(ErrorCode::kUnavailable, fmt::format("cannot listen on {}: {}",
                                                       address.ToString(), error.code().message()));
  }
}

HttpServer::HttpServer(const Address& address, uint64_t max_response_bytes, Handler handler)
    : listener_(std::make_unique<Listener>(address, max_response_bytes, std::move(handler))),
      address_{address.ip, listener_->port()} {}

HttpServer::~HttpServer() = default;

uint64_t HttpServer::GetResponseBytes() const { return listener_->response_bytes(); }

}  // namespace ridgeway
