"""The client library ends no application, whatever else its process loads or configures."""

import os
import subprocess
import sys

import pytest

from local_cluster import BUILD_DIRECTORY, REPOSITORY_ROOT

LIBRARY_DIRECTORY = BUILD_DIRECTORY / "lib"

GLOBAL_CLIENT_SOURCE = """
#include <ridgeway/client.h>
#include <unistd.h>
struct Job {
  ~Job() { _exit(client->GetQuota("/").ok() ? 0 : 1); }  // The first call over TCP.
  std::unique_ptr<ridgeway::Client> client;
} job;
int main(int, char** arguments) {
  job.client = *ridgeway::Client::Open(*ridgeway::LoadClientConfig(arguments[1]));
}
"""


def run_python(source, *arguments, **environment):
    return subprocess.run([sys.executable, "-c", source, *arguments], capture_output=True,
                          text=True, timeout=120, env=os.environ | environment)


@pytest.mark.parametrize("imports", ["import ridgeway; ctypes.CDLL(sys.argv[2])",
                                     "ctypes.CDLL(sys.argv[2]); import ridgeway"])
def test_python_package_loads_beside_the_cpp_library(cluster, imports):
    result = run_python(f"import ctypes, sys; {imports}; ridgeway.Client(sys.argv[1]).lookup('/')",
                        cluster.config_path, LIBRARY_DIRECTORY / "libridgeway.so")
    assert (result.returncode, result.stderr) == (0, "")


def test_destructor_of_a_global_object_can_use_a_client(cluster, tmp_path):
    subprocess.run(["c++", "-std=c++20", f"-I{REPOSITORY_ROOT}/include", "-xc++", "-",
                    f"-L{LIBRARY_DIRECTORY}", f"-Wl,-rpath,{LIBRARY_DIRECTORY}", "-lridgeway",
                    "-o", tmp_path / "job"], input=GLOBAL_CLIENT_SOURCE, text=True, check=True)
    assert subprocess.run([tmp_path / "job", cluster.config_path], timeout=120).returncode == 0


@pytest.mark.parametrize("policy", [
    "alg_section=evp\n[evp]\ndefault_properties=fips=yes",
    "ssl_conf=ssl\n[ssl]\nsystem_default=policy\n[policy]\nMaxProtocol=TLSv1.2",
    "ssl_conf=ssl\n[ssl]\nsystem_default=policy\n[policy]\nSignatureAlgorithms=RSA-PSS+SHA256",
], ids=["no cipher", "no TLS 1.3", "no ECDSA"])
def test_error_names_a_restrictive_openssl_configuration(cluster, tmp_path, policy):
    source = ("import ridgeway, sys; client = ridgeway.Client(sys.argv[1]); "
              "client.lookup('/'); client.get_quota('/')")
    # With a ticket in the host cache, a client configures TLS only for its first connection.
    cache = {"RIDGEWAY_CACHE_DIRECTORY": str(tmp_path)}
    assert run_python(source, cluster.config_path, **cache).returncode == 0
    policy_path = tmp_path / "openssl.cnf"
    policy_path.write_text(f"openssl_conf=init\n[init]\n{policy}\n")
    result = run_python(source, cluster.config_path, OPENSSL_CONF=str(policy_path), **cache)
    assert result.returncode == 1 and "OpenSSL" in result.stderr
