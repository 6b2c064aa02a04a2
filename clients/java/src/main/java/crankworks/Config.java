package crankworks;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Where a cluster is, and how to be let in.
 *
 * @param urls nodes of one cluster, or proxies before them
 * @param token is asked before each exchange, so it can renew a token; it is sent only over TLS
 * @param caCert the authority's certificate, or null for the system's authorities
 */
public record Config(List<String> urls, Supplier<String> token, Path caCert) {
  public Config {
    urls = urls.stream().map(url -> url.strip().replaceAll("/+$", "")).distinct().toList();
    if (urls.isEmpty() || !urls.stream().allMatch(Config::isAddress)) {
      throw new IllegalArgumentException(
          "give the nodes' URLs, as in https://alpha:7401, or set CRANK_URL");
    }
  }

  /** For a cluster without tokens. */
  public Config(String... urls) {
    this(Arrays.asList(urls), () -> "", null);
  }

  /** From CRANK_URL, with commas between the addresses, CRANK_TOKEN and CRANK_CA_CERT. */
  public static Config fromEnvironment() {
    var variables = System.getenv();
    String caCert = variables.getOrDefault("CRANK_CA_CERT", "");
    return new Config(
        Arrays.asList(variables.getOrDefault("CRANK_URL", "").split(",")),
        () -> variables.getOrDefault("CRANK_TOKEN", ""),
        caCert.isEmpty() ? null : Path.of(caCert));
  }

  private static boolean isAddress(String url) {
    return url.matches("https?://.+") && URI.create(url).getHost() != null;
  }

  SSLContext tls() {
    try {
      return caCert == null ? SSLContext.getDefault() : trustingOnlyTheAuthority();
    } catch (IOException | GeneralSecurityException error) {
      throw new IllegalArgumentException("cannot use the certificate " + caCert + ": " + error, error);
    }
  }

  private SSLContext trustingOnlyTheAuthority() throws IOException, GeneralSecurityException {
    KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
    roots.load(null, null);
    try (InputStream pem = Files.newInputStream(caCert)) {
      for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        roots.setCertificateEntry("root " + roots.size(), certificate);
      }
    }
    if (roots.size() == 0) {
      throw new IOException("the file has none");
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(roots);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }
}
