package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Envelope has what surrounds a Document: the business application header, and the elements that wrap the two.
type Envelope struct {
	// IsCopy is set for a copy that is sent for information. IsPossibleDuplicate is set if the message may have been sent before.
	IsCopy, IsPossibleDuplicate bool

	// root is nil for a bare Document.
	root, header, document *element
	// processingTime is the header's BizPrcgDt.
	processingTime *element
	// hasSameFirstID is set if the header relates the message to earlier ones, all with its own MsgId.
	hasSameFirstID bool
}

// transportElements names, for the root of each known envelope, its children that describe the transport. Any other
// element of an envelope must contain the AppHdr or the Document.
var transportElements = map[string][]string{
	"DataPDU": {"Revision", "Header", "LAU"}, "Xchg": {"PyldDesc"},
	"FedNowIncoming": {"FedNowTechnicalHeader"}, "FedNowOutgoing": {"FedNowTechnicalHeader"},
	"FedwireFundsIncoming": {"FedwireFundsTechnicalHeader"}, "FedwireFundsOutgoing": {"FedwireFundsTechnicalHeader"},
}

const maxWrapperNameLength = 64

var (
	headerNamespacePattern = regexp.MustCompile(`^` + namespacePrefix + `head\.001\.001\.0[1-4]$`)
	// federalWrapperPattern matches the elements of the FedNow and Fedwire envelopes that name a message.
	federalWrapperPattern = regexp.MustCompile(`^(?:FedNow|FedwireFunds)(?:Financial)?(\w+?)(?:V2)?$`)
	federalWrapperNames   = map[Kind]string{
		KindCreditTransfer: "CustomerCreditTransfer", KindInstitutionTransfer: "InstitutionCreditTransfer",
		KindReturn: "PaymentReturn", KindStatusRequest: "PaymentStatusRequest", KindStatusReport: "PaymentStatus",
		KindRecall: "ReturnRequest", KindRecallAnswer: "ReturnRequestResponse",
	}
)

// findDocument returns the only Document at or below root.
func (e *Envelope) findDocument(root *element) (*element, error) {
	if root.name == "Document" {
		return root, nil
	}
	e.root = root
	if err := e.readWrapper(root); err != nil {
		return nil, err
	}
	if e.document == nil {
		return nil, fmt.Errorf("the root element is %.40q, expected a Document or an envelope with one", root.name)
	}
	return e.document, nil
}

func (e *Envelope) isTransportElement(parent, child *element) bool {
	return parent == e.root && slices.Contains(transportElements[parent.name], child.name) && parent.findChild(child.name) == child
}

func (e *Envelope) readWrapper(wrapper *element) error {
	if len(wrapper.name) > maxWrapperNameLength {
		return fmt.Errorf("the name of the envelope's element %.40s has %d bytes, expected at most %d", wrapper.name, len(wrapper.name), maxWrapperNameLength)
	}
	for _, child := range wrapper.children {
		switch {
		case child.name == "Document" && e.document != nil:
			return errors.New("the envelope has two Document elements, expected one in each request")
		case child.name == "AppHdr" && e.header != nil:
			return errors.New("the envelope has two AppHdr elements, expected one with its Document in each request")
		case child.name == "Document":
			e.document = child
		case child.name == "AppHdr":
			e.header = child
		case e.isTransportElement(wrapper, child):
			if child.countElements("Document")+child.countElements("AppHdr") > 0 {
				return fmt.Errorf("the envelope has a Document or an AppHdr inside %s, expected only a description of the transport", child.name)
			}
		case len(child.children) == 0:
			return fmt.Errorf("the envelope %.40s has the unknown element %.40s", e.root.name, child.name)
		default:
			if err := e.readWrapper(child); err != nil {
				return err
			}
		}
	}
	return nil
}

// getFederalService returns the prefix of the names in a FedNow or Fedwire envelope, or "".
func (e *Envelope) getFederalService() string {
	for _, service := range []string{"FedNow", "FedwireFunds"} {
		if e.root != nil && (e.root.name == service+"Incoming" || e.root.name == service+"Outgoing") {
			return service
		}
	}
	return ""
}

// check reads the flags, and returns an error if the envelope is invalid or contradicts message.
func (e *Envelope) check(message *Message) error {
	if e.root == nil {
		return nil
	}
	duplicateCode := e.header.getText("CpyDplct")
	e.IsCopy = duplicateCode == "COPY" || duplicateCode == "CODU"
	e.IsPossibleDuplicate = duplicateCode == "DUPL" || e.header.isTrue("PssblDplct") ||
		e.root.isTrue("Header", "Message", "NetworkInfo", "IsPossibleDuplicate") || e.root.isTrue("PyldDesc", "PyldData", "PssblDplctFlg")
	related := e.header.listChildren("Rltd")
	e.hasSameFirstID = len(related) > 0 && !slices.ContainsFunc(related, func(header *element) bool { return header.getText("BizMsgIdr") != message.ID })
	e.processingTime = e.header.findChild("BizPrcgDt")
	return cmp.Or(e.checkTransport(message), e.checkHeader(message))
}

func (e *Envelope) checkTransport(message *Message) error {
	if transport := e.root.findChild("Header"); e.root.name == "DataPDU" && transport != nil {
		// A report about an earlier message has that message in its body.
		if len(transport.children) != 1 || transport.findChild("Message") == nil {
			return errors.New("the Header of the DataPDU must have the one child Message")
		}
		if name := transport.getText("Message", "MessageIdentifier"); name != "" && !strings.HasPrefix(name, message.Name) {
			return fmt.Errorf("the DataPDU has MessageIdentifier %.40q, but the Document is %s", name, message.Name)
		}
	}
	if service := e.getFederalService(); service != "" {
		content := e.root.findChild(e.root.name + "Message")
		if content == nil || len(content.children) != 1 {
			return fmt.Errorf("%s must have the child %[1]sMessage, with one element", e.root.name)
		}
		if match := federalWrapperPattern.FindStringSubmatch(content.children[0].name); match == nil || match[1] != federalWrapperNames[message.Kind] {
			return fmt.Errorf("the envelope has %.60s, but the Document is %s", content.children[0].name, message.Name)
		}
	}
	return nil
}

func (e *Envelope) checkHeader(message *Message) error {
	if e.header == nil {
		return nil
	}
	if !headerNamespacePattern.MatchString(e.header.namespace) {
		return fmt.Errorf("AppHdr is in namespace %.80q, expected head.001.001.01 to head.001.001.04", e.header.namespace)
	}
	if reason := cmp.Or(checker{}.checkChildren(e.header, complexTypes["AppHdr"], false), checkRequired(e.header, "Fr", "To", "BizMsgIdr", "MsgDefIdr", "CreDt")); reason != nil {
		return fmt.Errorf("the AppHdr is invalid: %s", reason.Text)
	}
	if e.hasLargeAddresses() {
		return fmt.Errorf("the elements Fr, To, BizSvc and MktPrctc of the AppHdr have over %d bytes", maxSharedBytes)
	}
	// TARGET services append a usage, as in "pacs.009.001.08COV".
	usage, isSameName := strings.CutPrefix(e.header.getText("MsgDefIdr"), message.Name)
	if !isSameName || !slices.Contains([]string{"", "CORE", "COV"}, usage) {
		return fmt.Errorf("the AppHdr has MsgDefIdr %q, but the Document is %s", e.header.getText("MsgDefIdr"), message.Name)
	}
	service := e.header.getText("BizSvc")
	if strings.Contains(service, ".adv.") {
		return fmt.Errorf("the AppHdr has BizSvc %q, which marks an advice of a payment that settles elsewhere", service)
	}
	if !strings.HasPrefix(service, "swift.") || message.sharedReason != nil {
		return nil // Another service's header may name its operator, or a provider that sends for an agent.
	}
	from, to := e.GetAgents()
	for _, transaction := range message.Transactions {
		for index, name := range []string{"InstgAgt", "InstdAgt"} {
			if stated, actual := []Agent{from, to}[index], readAgent(transaction.findInherited(name)); stated.Contradicts(actual) {
				return fmt.Errorf("the AppHdr has %s %s, but the Document has %s %s", []string{"Fr", "To"}[index], stated, name, actual)
			}
		}
	}
	return nil
}

// hasLargeAddresses reports whether the part of the header that a response repeats is too large to keep.
func (e *Envelope) hasLargeAddresses() bool {
	header := e.header
	return header.withChildren(header.findChild("Fr"), header.findChild("To"), header.findChild("BizSvc"), header.findChild("MktPrctc")).countBytes() > maxSharedBytes
}

// GetAgents returns the header's sender and receiver, which are zero values if they are no institutions.
func (e *Envelope) GetAgents() (from, to Agent) {
	return readAgent(e.header.findChild("Fr", "FIId")), readAgent(e.header.findChild("To", "FIId"))
}

// MayHaveNewMessageID reports whether the message may repeat one that had another MsgId.
func (m *Message) MayHaveNewMessageID() bool {
	return m.Envelope.IsPossibleDuplicate && !m.Envelope.hasSameFirstID
}
