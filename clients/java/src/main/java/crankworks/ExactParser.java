package crankworks;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;

/** Fails where Jackson would round an integer into a float, wrap it round into a byte, or take a number for infinity or zero. */
final class ExactParser extends JsonParserDelegate {
  ExactParser(JsonParser tokens) {
    super(tokens);
  }

  @Override
  public byte getByteValue() throws IOException {
    return (byte) exactly(super.getByteValue(), "byte");
  }

  @Override
  public float getFloatValue() throws IOException {
    return (float) exactly(super.getFloatValue(), "float");
  }

  @Override
  public double getDoubleValue() throws IOException {
    return exactly(super.getDoubleValue(), "double");
  }

  private double exactly(double got, String type) throws IOException {
    boolean isInteger = hasToken(JsonToken.VALUE_NUMBER_INT);
    boolean isOutOfRange =
        currentToken().isNumeric() && (Double.isInfinite(got) || got == 0 && getDecimalValue().signum() != 0);
    if (isOutOfRange || isInteger && new BigDecimal(got).compareTo(getDecimalValue()) != 0) {
      throw new JsonParseException(this, getText() + " does not fit a " + type);
    }
    return got;
  }
}
