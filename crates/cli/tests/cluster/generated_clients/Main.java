import java.util.Map;
import org.openapitools.client.*;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

final class Main {
  public static void main(String[] arguments) throws ApiException {
    var client = new ApiClient();
    client.updateBaseUri(arguments[0]);
    var firms = new FirmApi(client);
    var contracts = new ContractApi(client);
    firms.firmOpen("ann", null, null, null, null, new FirmOpenArgument().cash(Long.MAX_VALUE));
    var shares = new FirmOpenArgument().cash(0L).holdings(Map.of("ACME", 1L));
    firms.firmOpen("bob", null, null, null, null, shares);
    var terms = new ContractOpenArgument().buyer("ann").seller("bob").symbol("ACME");
    contracts.contractOpen("c1", null, null, null, null, terms);

    var trade = new ContractSettleArgument().qty(1L).price((1L << 53) + 1);
    var answer = contracts.contractSettle("c1", null, "k", null, null, trade);
    System.out.println(answer.getResult().getContractSettleResultOneOf().getStatus());
    Long batch = firms.firmCash("ann", null, null, null).getBatch();
    System.out.println(firms.firmBalance("ann", null, batch, null).getResult().getCash());

    try {
      var nap = new DrillNapArgument().ms(3_600_000L);
      System.out.println(new DrillApi(client).drillNap("d", null, null, null, "wait=1", nap));
    } catch (ApiException error) {
      System.out.println(error.getCode() == 504 ? "no result" : error);
    }
  }
}
